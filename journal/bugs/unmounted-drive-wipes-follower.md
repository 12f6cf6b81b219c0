# unmounted-drive-wipes-follower

State: fixed. Rank 1. Harm: lost data.

Unmounting a published drive left its follower with none of 50 files, while both routers said "in step".

**Found by.** An independent test of folders and followers, by a model. It had been suspected from reading the code.

**Cause.** This is a second account of [unmounted-disk-empties-follower](unmounted-disk-empties-follower.md), which has the cause, the fix and the cost.

**Test.** `folder.TestAFolderWhoseDiskIsNotMountedIsMissing`. This account had no script of its own.
