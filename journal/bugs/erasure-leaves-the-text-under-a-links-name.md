# erasure-leaves-the-text-under-a-links-name

State: fixed. Rank 1. Harm: exposure.

`wick history erase` said that a text was erased, but the bin still had it under the name that a symbolic link gave it.

**Found by.** An independent test of folders and copies, by a model, on real routers.

**Cause.** A copy stores a linked file under each name, and an erasure went by name alone.

**Fix.** If the site or the bin has an erased text under any other name, the command names that and exits with 1. A restore now also says when versions of its time were erased.

**Cost.** The member must erase each further name.

**Tried and failed.** The first fix also erased versions with the same hash that had ended within a minute. An independent test of it, by a model, lost the last copy of a novel: a private folder had a true copy, and both went in one accident. A second router cannot tell a link from a copy.

**Test.** `mirror.TestAnErasureNamesEveryOtherPathWithItsTextAndTakesNone`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `e2e.TestAnErasureNamesEveryOtherPathWithItsTextAndTakesNone`.
