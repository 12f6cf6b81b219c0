# erasure-takes-another-file

State: fixed. Rank 1. Harm: lost data.

Erasing one folder's history also erased the last copy of a novel, of which that folder had had a copy.

**Found by.** An independent test of this release's fixes, by a model, on real routers. The fault came with them, and was in no release.

**Cause.** [The first fix for texts under a link's name](erasure-leaves-the-text-under-a-links-name.md) took the same hash, deleted in the same minute, for a link.

**Fix.** An erasure takes only its own path, names the others, and fails.

**Cost.** The member erases each further name.

**Tried and failed.** Nothing else was tried.

**Test.** `mirror.TestAnErasureNamesEveryOtherPathWithItsTextAndTakesNone`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `e2e.TestAnErasureNamesEveryOtherPathWithItsTextAndTakesNone`.
