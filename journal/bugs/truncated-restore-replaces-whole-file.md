# truncated-restore-replaces-whole-file

State: fixed. Rank 2. Harm: lost data.

If a restore broke off in the middle of a file, readers got the truncated file, and the follower moved the whole one to its bin. No release had this.

**Found by.** An independent test of the holders that merge, by a model.

**How it showed.** Readers got 1 of a film's 3 MiB with status 200. `status` did not name it, and mending left it as it was.

**Cause.** A replaced place believes what is new, and no entry had ever had that content.

**Fix.** Where a missing file would be in doubt, [a shorter one counts as missing](../folder-scans.md#truncated-files) until a follower has shown that it is no beginning of the site's.

**Cost.** A page that a rebuild has shortened is in doubt while no follower is up, unless the rebuild has a new name. One in 512 stays so until the member confirms.

**What was left** has its own entry, [partial-restore-passes-for-edit](partial-restore-passes-for-edit.md).

**Test.** `folder.TestAFileThatARestoreHasLeftTruncatedIsNoEdit`.
