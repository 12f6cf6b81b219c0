# restore-passes-for-a-move

State: fixed. Rank 1. Harm: wrong answer.

A restore in place was served if it also deleted or replaced another file that had the restored content.

**Found by.** An independent test of [the doubt of restores](restore-in-place-passes-for-edits.md), by a model.

**Cause.** A move was known by its content alone.

**Fix.** It is known by the inode, size and date that a rename keeps.

**Cost.** None.

**Test.** `folder.TestARestoreIntoTheSameDirectorySetsNoCopyBack`, the case `after it was filed`.
