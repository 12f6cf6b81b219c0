# hostile-leg-tricks

State: open. Rank 3. Harm: exposure.

A hostile friend can keep itself from being avoided, disturb your next leg, or see when your links change.

**Found by.** [A reading of the code](../network-lesser-finds.md), by a model that had not written it. Only the first was played.

**Cause.** Every branch counts towards the backlog that excuses a friend's silence, even a forged one. A guest's first record names no later leg, so a router that holds it back can use it once to displace one. And a change of links puts 4 KiB for each herald on the owner's leg, which a first hop can match with what a revoked reader sees.

**What to try.** Number a guest's legs, and delay key lists at random. Counting only genuine branches was argued and not built: a hostile guard could then fill the queue with forged ones, and have an honest friend avoided.

**Test.** `leg.TestForgedBranchesExcuseNoFriendsSilence`, which is expected to fail. Ten forged branches excused a friend for 11.5 s.
