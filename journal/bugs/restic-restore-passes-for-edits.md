# restic-restore-passes-for-edits

State: open. Rank 2. Harm: wrong answer.

A backup program that dates its files last, as restic does, has the older files served until it has finished. They are then in doubt, but a second router has already moved the later ones to its bin.

**Found by.** An independent test of [the doubt of restores](restore-in-place-passes-for-edits.md), by a model.

**Cause.** Until it has its date, each file is [just like an undo](undated-restore-passes-for-an-undo.md).

**Fix.** In part. For a day, or until the router stops, an undo comes into doubt if its file is given a date from before the version that it replaced. In one run with restic, all six pages then gave 503, where they had been served for good.

**Tried and failed.** That does not bring the later files back into a follower's copy, so the script that showed this still fails. A follower could take them from its bin. Only a wait before every undo would keep them from readers, and no wait is long enough for every restore.

**Test.** `folder.TestARestoreThatDatesItsFilesLastShowsNoneMeanwhile`, which is expected to fail. The mended part is the case `dated later` of `folder.TestARestoreIntoTheSameDirectorySetsNoCopyBack`.
