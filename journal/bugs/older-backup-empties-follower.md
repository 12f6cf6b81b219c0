# older-backup-empties-follower

State: fixed. Rank 3. Harm: lost data.

A restore passed for deletions if the backup was older than the router's first list, had a longer file, and was copied without its times. A second router then kept the files that had yet to come only in its bin, for 30 days.

**Found by.** An independent test of the fixes to lost disks, by a model.

**How it showed.** With one page shorter in the backup, the follower dropped the rest 10 s after the start, and `status` said that it was in step.

**Cause.** A folder that was made anew counted as [rebuilt](rebuild-while-off-keeps-old-site.md), and not as [half restored](restore-across-a-restart-empties-follower.md), once it differed from the last list by a name or by a finished file.

**Tried and failed.** The folder had to have a name, or a length of a file, that it never had in any list, and with a recent time. [That design](../lost-folders.md#telling-a-restore-from-a-rebuild) has the options. A backup from before the first list passed that test.

**Fix.** A length no longer shows a rebuild. In [a replaced place](../folder-scans.md) a missing file is in doubt, so every copy keeps it, and the doubt ends when it comes.

**What was left** has its own entry, [partial-disk-loss-passes-for-deletions](partial-disk-loss-passes-for-deletions.md).

**Test.** `folder.TestARestoreOfABackupThatNoEditionHadDeletesNothing` and `folder.TestAFolderThatWasMadeAnewDropsFilesOnlyIfItHasWhatItNeverHad`.
