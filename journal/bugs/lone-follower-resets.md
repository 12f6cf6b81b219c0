# lone-follower-resets

State: fixed. Rank 1. Harm: wrong answer.

A reader was told that nothing is published on a port, or was reset, although one of the site's routers was serving it. It took another router of the site that lacks the port.

**Found by.** The full check of release 0.5.0, in which `e2e.TestARestoredRouterSaysWhatItLeavesToOthers` failed. It then failed 4 of 700 runs. The last three had a trace of every hello and reply.

**Cause.** A reader took refusals of four picks for the word of all holders. There were three ways in which those picks could miss one.

- Heralds pass over a holder that has just failed them. They differ in that, so one pick led to two holders at once, and the refusal won the race. The traces fit this, with the seat of a dead holder coming and going.
- The reader counted refusals, and forgot a pick whose hello had had no reply.
- A pick is a byte, and among three holders 255 and 0 lead to the same one. This showed once the first two were mended, in 2 of 1,000 runs.

The follower's being out of step, which had been the guess, had no part in it.

**Fix.** After a refusal the reader tries four more picks, and tells heralds to pass over nobody. A refusal stands only once every pick has had a reply, and the silent ones are asked again. Four picks in a row reach each of up to four holders, also across the byte's end. The holders' own visits already left room for that.

**Cost.** A closed port takes one more hello. Beside a holder that has just died, the news of a closed port waits until that holder's guard has noticed. If a guard swallows hellos for good, the port is reported as unreachable, and not as closed.

**Tried and failed.** A test with six readers at once passed 340 runs of 340 without the fix. A holder that is [wholly out of reach](refusals-outrun-a-late-holder.md) is still not waited for.

**Test.** `session.TestAReaderThatIsRefusedReachesAHolderThatHeraldsPassOver`, `TestAReaderThatIsRefusedWaitsForAHolderThatIsSilent` and `TestEveryFirstPickLeadsToTheOneHolderWithThePort` each fail without their part of the fix. `e2e.TestRetiringAHolderKeepsAnotherFollowersConnections` has its port on one holder again.
