# restore-passes-over-undone-changes

State: fixed. Rank 1. Harm: wrong answer.

If changes were made and undone while the second router was off, a restore to the time between gave the wrong text, and named nothing.

**Found by.** An independent test of folders and copies, by a model, on real routers.

**Cause.** Only a pass over the copy noted what it had missed, and no pass ran when the contents ended as they began.

**Fix.** [The history stores what it covers](../history-coverage.md). Any change beyond that starts a pass, and a restore works out the missing lines itself until then.

**Cost.** A restore names more files as unsure, and then exits with 1 where it used to succeed. `orders.json` has version 2.

**Tried and failed.** The other options are in [the design's entry](../history-coverage.md).

**Test.** `mirror.TestARestoreNamesChangesThatWereUndone`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestARestoreIsSureOfAnAbsenceOnlyIfNothingChanged`.
