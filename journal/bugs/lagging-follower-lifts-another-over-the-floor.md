# lagging-follower-lifts-another-over-the-floor

State: fixed. Rank 1. Harm: wrong answer.

A follower that had missed a change served old files after it had copied from another that was still fetching the new ones.

**Found by.** An independent test of [floors](../floors.md), by a model.

**Cause.** The other's list names the files that it has, but carries the latest number that it has heard of. That number was compared with the floor.

**Fix.** Only the number of a list's oldest file counts. A follower that keeps files back also says so, and one that would copy from it takes its latest number for a floor.

**Elsewhere.** A follower below the floor could outrank one that was not, and then neither served. It no longer outranks anybody.

**Test.** `holders.TestAFollowerThatHasMetALaggingOneDeniesNoFile`, and the finder's script, which passed once with its trigger and once without.
