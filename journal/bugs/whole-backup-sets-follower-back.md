# whole-backup-sets-follower-back

State: open. Rank 2. Harm: lost data.

If you replace a lost published folder with a backup that has every file's name, its older versions pass for edits. A second router takes them, and keeps the later ones only in its bin, for 30 days. Mirrors take them too. Run `wick mirror` into the missing folder before you reach for a backup.

**Found by.** An independent test of the fixes to mirrors into a published folder, by a model.

**Cause.** A folder that was made anew counts as [half restored](../lost-folders.md#telling-a-restore-from-a-rebuild) only while it lacks a name. Contents and dates are not compared.

**What is left.** No fix was built. A backup without its dates leaves the same files as a rebuild, which must reach followers unasked. For one with its dates, a file that differs from the last list and is older than the loss could count as missing. That rule is untried. It would also hold back a site that was built earlier and moved into place, and an edit that no list had shown before the folder was restored, until the member confirms.

**Test.** `folder.TestABackupThatHasEveryNameSetsNoCopyBack`, which is expected to fail.
