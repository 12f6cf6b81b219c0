# undated-restore-passes-for-an-undo

State: limit. Rank 2. Harm: wrong answer.

A backup that is restored in place still passes for edits if it gives its files new dates, as plain `cp` does and restic does until it has finished, or has versions that wick never saw or that the site also keeps under another name. Files that it removes pass for deletions. A second router keeps the later ones.

**Found by.** What is left of [restore-in-place-passes-for-edits](restore-in-place-passes-for-edits.md).

**Cause.** The same system calls write the same bytes as an undo in an editor, a new text or a deletion. A date that comes over a day later, or after the router has restarted, is missed too, since undos are watched only in memory. Those files stay published.

**Tried and failed.** To doubt every content that a path has had before was built. Each undo then gave 503 until `wick confirm`, which breaks the promise that a folder is live, and `folder.TestAfterAnyEditsTheFirstHolderAnswersAsItsFollowerWill` failed at its first seed. It would still miss a version that no edition recorded.

**Why no fix keeps a folder live.** `cp old/a.txt site/a.txt` is one command, whether its member means to go back or has made a mistake. wick sees the same disk after both, so it publishes both or neither.
To count the files that go back does not tell them apart: taking one post out of a generated site sets its index, feed and site map back together. Nor does a wait, since a restore may take hours and an edit must be out in 15 s.
The later versions are not lost. A follower keeps each one that was set back until `wick confirm`, and the first router's status counts them.

**A limit.** [A model that had not written the argument failed to refute it](../what-wick-cannot-know.md), and wick now claims only what it can know.

**Test.** `folder.TestARestoreWithNewDatesSetsNoCopyBack` and `folder.TestARestoreThatDatesItsFilesLastShowsNoneMeanwhile`, which are expected to fail.
