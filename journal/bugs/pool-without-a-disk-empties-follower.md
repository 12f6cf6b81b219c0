# pool-without-a-disk-empties-follower

State: fixed. Rank 2. Harm: lost data.

If a pool of disks started without one of them, the follower moved that disk's files to its bin, which erased the last copy after 30 days.

**Found by.** A study of other systems' field reports, by a model.

**How it showed.** With mergerfs, 18 of 20 files went, readers got 404, and `doctor` passed. A btrfs snapshot that lacked a nested subvolume did the same to 9 of 10.

**Cause.** A loss was judged by the directory's inode and mount alone, and both were as before.

**Fix.** A place that has lost over half of its files while the router was off, or while it was away, counts as [replaced](../folder-scans.md). The missing files are in doubt: followers keep them, readers get 503, and `doctor` fails until they are back or the member confirms. They are not served, since the member may as well have withdrawn them.

**What was left** has its own entry, [partial-disk-loss-passes-for-deletions](partial-disk-loss-passes-for-deletions.md).

**Test.** `folder.TestAFolderThatHasLostMostFilesWhileItsRouterWasOffDeletesNone`. The finder's script passed once.
