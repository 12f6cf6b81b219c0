# restore-in-place-passes-for-edits

State: limit. Rank 3. Harm: lost data.

If you restore a backup into the very directory that you publish, or one with versions or names that the site never had, it passes for your own edits. A second router and mirrors then take the older files, and keep the later ones only in their bins.

**Found by.** A reading of the documents, by a model. It is what was left of [whole-backup-sets-follower-back](whole-backup-sets-follower-back.md) and [older-backup-empties-follower](older-backup-empties-follower.md), and it still breaks the promise that no holder sets a copy back.

**Cause.** Such a restore leaves the disk just as an edit or an undo does. [The protocol](../../docs/protocol/holders.md#limits) lists the cases.

**Tried and failed.** Nothing was built. To doubt every content that a path has had before would refuse each undo until the member confirms it, and would still miss a version that no edition recorded.

**An attempt to refute this.** A second model looked for a difference between the two. A writer who takes one page back from a backup on purpose runs the very command of one who does so by mistake, so neither times nor contents differ. Only the number of files does, and two or more that go back are already a large loss, which bins keep until `wick confirm`. The argument stands.

**Test.** `folder.TestARestoreIntoTheSameDirectorySetsNoCopyBack`, which is expected to fail.
