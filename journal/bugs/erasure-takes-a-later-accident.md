# erasure-takes-a-later-accident

State: fixed. Rank 1. Harm: lost data.

If you had an unpublished folder erased and then published it again, a file that was deleted by accident in the next days was erased too.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [A fix](republishing-spares-an-erased-text.md) had the order cover versions whenever they ended.

**Fix.** Once the copy runs again, the order becomes a plain one, for what has ended by then.

**Cost.** A second router that is off at the publishing counts from its return.

**Tried and failed.** Nothing.

**Test.** `mirror.TestAnErasureOfRemainsOutlastsPublishingAgainAndIsNoOtherSitesAffair`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnErasureOfAnUnpublishedFolderTakesJustItsOwnLastVersions`.
