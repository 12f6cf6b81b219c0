# quiet-follower-misses-a-rekey

State: fixed. Rank 1. Harm: lost data.

If a thief ordered an erasure and switched the first router off, a rekey from another router did not stop it.

**Found by.** Reading, by a model, after the test of [another bug](retired-follower-erases-nothing.md) had not shown that in 1 run of 23.

**Cause.** A copy was told the mesh's claim only when its site had news, and a claim is none. Usually the end of the meeting was.

**Fix.** While any erasure is stored, the follower looks at the claim every 3 s.

**Cost.** That look, for seven days.

**Tried and failed.** Nothing.

**Test.** `e2e.TestARekeyStopsAnErasureWhileTheFirstRouterIsOff`.
