# restore-misses-a-version-across-a-restart

State: fixed. Rank 1. Harm: wrong answer.

If a file was edited before and after a restart of the first router while the second was off, a restore to the time between gave an earlier draft, and named nothing.

**Found by.** An independent test of folders and copies, by a model, on real routers.

**Cause.** A missed change was looked for only in the run of the file's latest stamp, and a restart begins a new run.

**Fix.** [The history stores what it covers](../history-coverage.md), and a missed change in any run counts against every path that it may have been of.

**Cost.** A restore names more files as unsure, and then exits with 1 where it used to succeed. `orders.json` has version 2.

**Tried and failed.** The other options are in [the design's entry](../history-coverage.md).

**Test.** `mirror.TestARestoreNamesAVersionThatARestartOfTheFirstHolderHasFollowed`, and the seeded `TestEveryRestoreIsRightOrSaysThatItMayNotBe`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestARestoreIsSureOfAnAbsenceOnlyIfNothingChanged`.
