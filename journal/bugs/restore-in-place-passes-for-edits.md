# restore-in-place-passes-for-edits

State: fixed. Rank 1. Harm: wrong answer.

If you restored a backup into the very directory that you publish, that passed for your own edits, so readers and copies got the older files.

**Found by.** A reading of the documents, by a model. It is what was left of [whole-backup-sets-follower-back](whole-backup-sets-follower-back.md) and [older-backup-empties-follower](older-backup-empties-follower.md).

**Cause.** Any change to a watched directory was believed. That was called a limit, since a restore on purpose looks like one by mistake. But that only means that both must be treated alike, and both can wait for the member. An undo does differ: it is written after the version that it replaces, whereas `tar`, `rsync -a`, `cp -a` and backup programs keep the date from before.

**Fix.** A file that goes back to a content which its path has had, and is dated before the state that it replaces, is in doubt. That does not go for a move within the site, or for a file that returns just as it left. [A restore that leaves no such sign](undated-restore-passes-for-an-undo.md) is left, and so is [one that dates its files last](restic-restore-passes-for-edits.md).

**Cost.** A restore on purpose gives 503 for those files until `wick confirm`. So does an undo by a build that gives all files one fixed date.

**Tried and failed.** To doubt every older date was not built, since it would refuse any older photo or draft that is moved over a page.

**Test.** `folder.TestARestoreIntoTheSameDirectorySetsNoCopyBack` and `folder.TestOrdinaryChangesWithOldDatesOrContentsAreBelieved`.
