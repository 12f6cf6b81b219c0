# restore-forgets-what-a-diskless-follower-missed

State: fixed. Rank 1. Harm: wrong answer.

If a second router ran without its copy's disk and was then restarted, a restore to that time gave an earlier draft, and named nothing.

**Found by.** An independent test of folders and copies, by a model, on real routers.

**Cause.** At a start, the history was taken to be as far on as the stored edition, which lies on another disk.

**Fix.** [The history stores what it covers](../history-coverage.md), beside its own lines. All between that and the edition is unsure.

**Cost.** A restore names more files as unsure, and then exits with 1 where it used to succeed. `orders.json` has version 2.

**Tried and failed.** The other options are in [the design's entry](../history-coverage.md).

**Test.** `mirror.TestARestoreNamesWhatTheEditionHadAndTheCopyDidNot` and `TestARestoreNamesWhatACopyThatCannotWriteHasMissed`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestARestoreIsSureOfAnAbsenceOnlyIfNothingChanged` and `history.TestAStoppedCopyIsUnsureOfAFileThatItLacked`.
