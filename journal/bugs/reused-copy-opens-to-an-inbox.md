# reused-copy-opens-to-an-inbox

State: fixed. Rank 1. Harm: lost data.

The owner of an inbox could order another site's files erased, if its second router used that site's former folder.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [The fix for such folders](reused-copy-gives-away-another-history.md) ran only in a copy's pass, and [an unpublished folder's erasure](unpublished-site-cannot-be-erased.md) makes none. Orders belonged to no site.

**Fix.** A folder without the site's own record is none of its remains. A new copy drops the orders that it finds.

**Cost.** None. Nothing would have carried those orders out.

**Tried and failed.** Nothing.

**Test.** `mirror.TestAnErasureOfRemainsOutlastsPublishingAgainAndIsNoOtherSitesAffair`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnotherSiteCanNeitherReadNorEraseACopy`.
