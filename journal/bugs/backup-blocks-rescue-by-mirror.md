# backup-blocks-rescue-by-mirror

State: fixed. Rank 2. Harm: availability.

Once a backup that lacked the latest pages was put back, `wick mirror` could not fetch them from the follower. No release had this.

**Found by.** An independent test of the fixes to followers and rebuilds, by a model.

**Cause.** The first holder waited for a sign of the mirror in its folder, and the mirror wrote nothing before it had a list.

**Fix.** A mirror into the folder that publishes the site keeps a file there fresh, and waits up to 30 s for a list. Meanwhile the follower gives all that it has. `status` names this way.

**Cost.** A mirror into any other folder is still refused, since that is any reader's view of pages that may have been dropped. While the member mends, readers can get those too.

**Test.** `folder.TestCopiesServeMissingFilesOnlyWhileARestoreGoesOn`. The finder's script passed once with its trigger, and once without.
