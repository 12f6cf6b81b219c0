# undated-restore-passes-for-an-undo

State: open. Rank 2. Harm: wrong answer.

A backup that is restored in place still passes for edits if it gives its files new dates, as plain `cp` does, or has versions that wick never saw or that the site also keeps under another name. Files that it removes pass for deletions. A second router keeps the later ones.

**Found by.** What is left of [restore-in-place-passes-for-edits](restore-in-place-passes-for-edits.md).

**Cause.** The same system calls write the same bytes as an undo in an editor, a new text or a deletion.

**Tried and failed.** To doubt every content that a path has had before was built. Each undo then gave 503 until `wick confirm`, which breaks the promise that a folder is live, and `folder.TestAfterAnyEditsTheFirstHolderAnswersAsItsFollowerWill` failed at its first seed. It would still miss a version that no edition recorded.

**Test.** `folder.TestARestoreWithNewDatesSetsNoCopyBack`, which is expected to fail.
