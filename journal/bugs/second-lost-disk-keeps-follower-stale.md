# second-lost-disk-keeps-follower-stale

State: fixed. Rank 3. Harm: availability.

If two disks in a published folder were away and only one returned, a second router could take 10 minutes to fetch the changes that it had missed on that one.

**Found by.** An independent test of the fixes to mirrors into a published folder, by a model.

**Cause.** A follower asks less and less often for a file that the site cannot read. It starts afresh [with the first list that admits to no fault](follower-stays-stale-after-mending.md), and the list does not say which disk is away.

**Fix.** A holder tells its followers a hash of the places that are away. When that changes, they ask at once for all that this holder has refused.

**Test.** `mirror.TestAFileIsAskedOfEachHolderAndAgainWhenItsDiskIsBack`.
