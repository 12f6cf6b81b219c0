# upgrade-brings-back-erased-name

State: fixed. Rank 2. Harm: exposure.

After an upgrade, a second router wrote the name of an erased file into its history again, and restores called it unsure.

**Found by.** An independent test of this release's fixes, by a model, on real routers. The fault came with them, and was in no release.

**Cause.** What [an earlier history covers](../history-coverage.md) is worked out from its lines, and the erasure had taken the last ones.

**Fix.** Paths that are gone and have no record are left out then.

**Cost.** A file that came and went unseen just before the upgrade is not named, as in 0.5.0.

**Tried and failed.** Nothing else was tried.

**Test.** `mirror.TestAnUpgradeBringsNoErasedNameBack`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnEarlierReleaseAnswersForNoTimeThatItHasNotWatched`.
