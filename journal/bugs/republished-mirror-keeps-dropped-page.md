# republished-mirror-keeps-dropped-page

State: fixed. Rank 2. Harm: wrong answer.

If a published folder had ever been a mirror, the page that a slow rebuild dropped was served for good. No release had this.

**Found by.** An independent test of the fixes to followers and rebuilds, by a model.

**Cause.** The mere presence of `.wick-mirror` counted as a restore that goes on.

**Fix.** Only [a mirror that is running](backup-blocks-rescue-by-mirror.md) does.

**Test.** `folder.TestCopiesServeMissingFilesOnlyWhileARestoreGoesOn`. The finder's script passed once with its trigger, and once without.
