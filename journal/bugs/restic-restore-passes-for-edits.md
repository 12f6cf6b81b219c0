# restic-restore-passes-for-edits

State: fixed. Rank 2. Harm: wrong answer.

After a restore by a backup program that dates its files last, as restic does, the older files stayed published, and a second router was set back.

**Found by.** An independent test of [the doubt of restores](restore-in-place-passes-for-edits.md), by a model.

**Cause.** Each file was stamped as an undo before it had its date, and was never judged again.

**Fix.** For a day, or until the router stops, an undo comes into doubt if its file is given a date from before the version that it replaced. A follower then takes the later version back from its bin.
Until a file has its date it is still served, like [any restore without dates](undated-restore-passes-for-an-undo.md), which is open.

**Cost.** A follower's bin keeps both versions.

**Test.** The case `dated later` of `folder.TestARestoreIntoTheSameDirectorySetsNoCopyBack`, and `holders.TestAFollowerGetsItsLaterFileBackOnceARestoreHasItsDate`.
