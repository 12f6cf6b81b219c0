# edit-revives-dropped-page

State: fixed. Rank 2. Harm: wrong answer.

After a rebuild, making one page longer had the follower serve a dropped page again. No release had this.

**Found by.** An independent test of the fixes to followers and rebuilds, by a model.

**Cause.** Any growth of a known file counted as [a restore that goes on](slow-rebuild-keeps-dropped-page.md), and freed all the missing files.

**Fix.** A missing file that has once been kept back stays so.

**Cost.** After a restore's first pause of 10 s, readers are refused the files that have yet to come.

**Test.** `folder.TestCopiesServeMissingFilesOnlyWhileARestoreGoesOn`. The finder's script passed once with its trigger, and once without.
