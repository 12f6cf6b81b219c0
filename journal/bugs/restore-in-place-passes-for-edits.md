# restore-in-place-passes-for-edits

State: limit. Rank 1. Harm: wrong answer.

If you restore a backup into the very directory that you publish, that passes for your own edits, so readers and copies get the older files. A second router keeps the later ones until you confirm.

**Found by.** A reading of the documents, by a model. It is what was left of [whole-backup-sets-follower-back](whole-backup-sets-follower-back.md) and [older-backup-empties-follower](older-backup-empties-follower.md), and it still breaks the promise that no holder sets a copy back.

**Cause.** Such a restore leaves the disk just as an edit or an undo does. [The protocol](../../docs/protocol/holders.md#limits) lists the cases.

**Fix.** The loss is ended for every version that the edition remembers: [one file that goes back](partial-restore-passes-for-edit.md) is kept until `wick confirm`, and the status says so. The older files are still served.

**Tried and failed.** To doubt every content that a path has had before would refuse each undo until the member confirms it, and would still miss a version that no edition recorded.

**An attempt to refute this.** A second model looked for a difference between the two. A writer who takes one page back from a backup on purpose runs the very command of one who does so by mistake, so neither times nor contents differ. The argument stands.

**Test.** `folder.TestARestoreIntoTheSameDirectorySetsNoCopyBack`, which is expected to fail.
