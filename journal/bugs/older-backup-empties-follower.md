# older-backup-empties-follower

State: open. Rank 3. Harm: lost data.

A restore passes for deletions if it goes into the very folder that was published, or if the backup is older than the router's first list under 0.4.0, has a further or longer file, and is copied without its times. A second router then keeps the files that have yet to come only in its bin, for 30 days. Finish a restore before you start the router.

**Found by.** An independent test of the fixes to lost disks, by a model.

**How it showed.** With one page shorter in the backup, the follower dropped the rest 10 s after the start, and `status` said that it was in step.

**Cause.** A folder that was made anew counted as [rebuilt](rebuild-while-off-keeps-old-site.md), and not as [half restored](restore-across-a-restart-empties-follower.md), once it differed from the last list by a name or by a finished file.

**Fix, in part.** It must now have a name, or a length of a file, that it never had in any list, and with a recent time. No backup of a listed folder has that, whole or cut off. [The design](../lost-folders.md#telling-a-restore-from-a-rebuild) has the options.

**What is left.** In both cases the disk is just as after an ordinary edit or rebuild, which must reach followers unasked. So no rule can tell them apart, and only [the bin](../bin.md) protects.

**Test.** `folder.TestARestoreOfABackupFromBeforeTheStockIsNoRebuild`, which is expected to fail. `folder.TestAFolderThatWasMadeAnewDropsFilesOnlyIfItHasWhatItNeverHad` has the mended part. The finder's script passed once with its trigger, and once without.
