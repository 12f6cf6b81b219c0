# restore-onto-new-share-empties-follower

State: fixed. Rank 1. Harm: lost data.

A restore onto a new share, or a new disk without times of birth, made the follower move the files that were yet to come to its bin.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** 55 of 60 files ended up at neither holder, though the router had seen the share missing for 20 s.

**Cause.** The tops of such disks all have the same inode, which was taken to show that the old disk was back.

**Fix.** Only a time of birth shows that.

**Cost.** If such a disk was away for 10 s and returns with files deleted and none added, its member must run `wick confirm`.

**Test.** `folder.TestARestoreIsNoticedWithoutTimesOfBirth`, which fails with the old comparison. The finder's script passed four times with its trigger, and once without.
