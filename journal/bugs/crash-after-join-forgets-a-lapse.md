# crash-after-join-forgets-a-lapse

State: fixed. Rank 1. Harm: wrong answer.

A second router that was killed within 3 s of joining a new first router forgot that it had missed a time, so a restore to it reported success.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [The first fix](restore-trusts-a-lost-laptops-gap.md) took the last stored change for a time up to which a first holder had spoken. But a change can be stored before its lapse is, or come from another follower.

**Fix.** Only the noted time counts. It is stored with every change, in the same write as the lapses.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `mirror.TestALapseBeginsAtTheLastWatchThoughLaterChangesAndACrashCameFirst`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestEveryRestoreIsRightOrSaysThatItMayNotBe`.
