# takeover-confirms-anothers-losses

State: fixed. Rank 1. Harm: lost data.

If a second router's folder had been another site's copy, `wick confirm` after a takeover let that other site's deleted files expire.

**Found by.** A model, by reading the code again. It was shown in virtual time, and not on real routers.

**Cause.** [A reused folder](reused-copy-gives-away-another-history.md) marks the losses of its earlier site, which this site's member may not confirm. The code for [a bin that was taken over](takeover-strands-the-bin.md) did not look at that mark.

**Fix.** It asks `loss.waits`, as the other two places do that confirm or count losses. The one remaining test of the date alone decides what is kept, and there the other site's losses must count.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `mirror.TestAConfirmationAfterATakeoverLeavesAnotherSitesLosses`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestACopyHasNoHistoryOfAnotherSite`.
