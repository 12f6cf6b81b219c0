# second-lost-disk-keeps-follower-stale

State: open. Rank 3. Harm: availability.

If two disks in a published folder are away and only one returns, a second router can take 10 minutes to fetch the changes that it had missed on that one.

**Found by.** An independent test of the fixes to mirrors into a published folder, by a model.

**Cause.** A follower asks less and less often for a file that the site cannot read. It starts afresh [with the first list that admits to no fault](follower-stays-stale-after-mending.md), and the list does not say which disk is away.

**What is left.** No fix was built. The list would have to name its lost places. Without that, the follower would ask for every lost file every few seconds, for as long as a disk is away.

**Test.** `mirror.TestAFollowerSoonAsksAgainForAFileWhoseDiskMayBeBack`, which is expected to fail.
