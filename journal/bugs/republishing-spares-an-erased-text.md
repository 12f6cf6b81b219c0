# republishing-spares-an-erased-text

State: fixed. Rank 2. Harm: exposure.

An erasure in an unpublished folder did nothing if the folder was published again without that file.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** The deletion was dated at the publishing, and so after the order.

**Fix.** Such an order covers each version that had begun when it was given, and has ended [when the copy runs again](erasure-takes-a-later-accident.md).

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `mirror.TestAnErasureOfRemainsOutlastsPublishingAgainAndIsNoOtherSitesAffair`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnErasureOfAnUnpublishedFolderTakesJustItsOwnLastVersions`.
