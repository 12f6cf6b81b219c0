# restore-across-a-restart-empties-follower

State: fixed. Rank 1. Harm: lost data.

If a router started while its folder was being copied back onto a new disk, the follower moved all that had not yet been copied to its bin.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** The follower was the source of the restore, so 51 of 60 files ended up at neither holder.

**Cause.** Only a running router that had seen the folder missing for 10 s expected a restore.

**Fix.** Until a router has found a disk whole since its start, it also expects one if the disk's top was made anew. Times of birth show that. Without them, it takes every file on that disk to have been written since the stock was taken, so a plain deletion stays one.

**Elsewhere.** Each disk is now judged by itself. A restore while the router is off still passes for deletions if it goes into the very same folder, or onto a share that has no times of birth and lets a program set the time of a file's last change. Only the bin protects then.

**Cost.** A member who makes a folder anew while the router is off, with fewer names and [no other change](rebuild-while-off-keeps-old-site.md), must run `wick confirm`. `status` says so.

**Test.** `folder.TestAFolderThatIsBeingRestoredGivesNoList` and `folder.TestARestoreIsNoticedWithoutTimesOfBirth`, which fail with the fix taken out. The first one's case "rebuilt" used to restart the router and expect a list, which was this bug. It now runs without a restart, and another case has the restart. The finder's script passed four times with its trigger, and once without.
