# return-plan-answers-late

State: fixed. Rank 2. Harm: availability.

After a router returned behind a long, lossy link, a request could take up to 47 s, against the promised 30.

**Found by.** The audit's plan `return` with the seed 90031523, in about one run of five. One run had a `GET` of 31.1 s, and another had two requests of 37.9 and 47.1 s. It is not known whether 0.6.0 has it.

**Cause.** There were four, and [traces of the slowest requests](../long-lossy-lines.md#where-the-time-went) show each. The tunnel's rate ran away, until two thirds of its packets overflowed the link.
Losses kept the tunnel stalled in spite of copies. A restarted holder threw away the hellos that had waited for it. And readers who had been cut off went on with the slow retries that are meant for droppers.

**Fix.** A long path's rate follows what a whole round trip has carried, and parities take the place of copies. Early hellos wait for their tethers, and retries begin anew when a router rejoins the mesh. The plan and its check are unchanged.

**Elsewhere.** [A tunnel on TCP](starved-returns-by-tcp-are-late.md) had the same runaway, and has its own bound.

**Tried and failed.** More copies of each repair. They did not end it, and are removed.

**Test.** `node.TestRequestsAreSoonAnsweredAfterAReturnBehindALongLossyLine` plays the plan in virtual time. `tunnel.TestALongLineBehindAPolicerIsNotFlooded`, `tunnel.TestADownloadSeldomHoldsUpALongLine`,
`node.TestARestartedHolderAnswersTheHellosThatCameDuringItsCatchUp` and `node.TestReadersWhoWereCutOffAreSoonAnswered` each fail without one of the four.
