# restore-succeeds-without-files

State: fixed. Rank 1. Harm: wrong answer.

After a second router had once started with a date 40 days ahead, a restore left files out, and said that it had the site as it was.

**Found by.** An independent check of a record against the promises, by a model, on real routers.

**Cause.** Expiry erased the history's lines, and left no trace. The history's extent was worked out from the clock.

**Fix.** [Such a leap no longer expires anything](slow-clock-empties-the-bin.md). Expiry also notes how far it has come, and the extent never begins earlier.

**Cost.** One more small file in a copy.

**Tried and failed.** Nothing.

**Test.** `mirror.TestAHistoryClaimsNoTimeThatHasExpired`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnEarlierReleaseAnswersForNoTimeThatItHasNotWatched`.
