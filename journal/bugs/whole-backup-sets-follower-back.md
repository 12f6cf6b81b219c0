# whole-backup-sets-follower-back

State: fixed. Rank 2. Harm: lost data.

If a lost published folder was replaced with a backup that had every file's name, its older versions passed for edits. A second router took them, and kept the later ones only in its bin, for 30 days.

**Found by.** An independent test of the fixes to mirrors into a published folder, by a model.

**Cause.** A folder that was made anew counted as [half restored](../lost-folders.md#telling-a-restore-from-a-rebuild) only while it lacked a name. Contents were not compared.

**Fix.** Each entry remembers its earlier contents. In [a replaced place](../folder-scans.md) one of those puts its path in doubt, so copies keep the later version and nobody serves either.

**What was left** has its own entry, [partial-restore-passes-for-edit](partial-restore-passes-for-edit.md).

**Test.** `folder.TestABackupThatHasEveryNameSetsNoCopyBack`. It used to demand that there be no list, and now that the file is in doubt at both holders and that the later version can be fetched.
