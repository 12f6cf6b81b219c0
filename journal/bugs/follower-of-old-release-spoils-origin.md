# follower-of-old-release-spoils-origin

State: fixed. Rank 3. Harm: availability.

A follower that had caught up from one of 0.3.1 passed its files to no other follower. No release had this.

**Found by.** An independent test of the fixes to followers and rebuilds, by a model.

**Cause.** It kept its earlier [origin](followers-part-over-an-old-disk.md), so the others took it for one that had parted from them.

**Fix.** It forgets its origin when it takes later files from a follower that tells none.

**Test.** `holders.TestChangesPassAlongAChainOfFollowers`. The finder's script passed once with its trigger, and once without.
