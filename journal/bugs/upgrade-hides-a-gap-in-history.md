# upgrade-hides-a-gap-in-history

State: fixed. Rank 1. Harm: wrong answer.

A restore from a history that 0.5.0 had written silently left out a file that had come and gone while the second router was off.

**Found by.** An independent test of upgrades, by a model, on real routers.

**Cause.** Such a file has no line, and nor has one that was erased on order. [To keep erased names from returning](upgrade-brings-back-erased-name.md), both were passed over.

**Fix.** The upgrade notes a doubt with no name, `(a deleted file)`, from the history's beginning until the last such deletion.

**Cost.** Every restore to that stretch fails with that doubt, also if the file was only erased. It still writes all that is kept.

**Tried and failed.** The tester's script wants the file's name, and so still fails. That name may be one that was erased.

**Test.** `mirror.TestAnUpgradeBringsNoErasedNameBack` now demands just that doubt.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnEarlierReleaseAnswersForNoTimeThatItHasNotWatched`.
