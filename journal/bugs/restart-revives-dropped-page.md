# restart-revives-dropped-page

State: fixed. Rank 2. Harm: wrong answer.

After a slow rebuild, each restart of the first holder had the follower serve a dropped page for 20 seconds. No release had this.

**Found by.** An independent test of the fixes to followers and rebuilds, by a model.

**Cause.** The first look at the folder in each run counted as progress of a restore.

**Fix.** [What has been kept back stays so](edit-revives-dropped-page.md), and the stock has that on the disk.

**Test.** `folder.TestCopiesServeMissingFilesOnlyWhileARestoreGoesOn`. The finder's script passed once with its trigger, and once without.
