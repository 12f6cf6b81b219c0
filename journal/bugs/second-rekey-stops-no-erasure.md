# second-rekey-stops-no-erasure

State: fixed. Rank 1. Harm: lost data.

A rekey within minutes of an earlier claim did not cancel the erasures that waited.

**Found by.** An independent test of the fixes to erasures, by a model, on real routers.

**Cause.** Claims within 5.6 minutes share a version and are ordered by rank. An order knew only the version.

**Fix.** It stores the rank too, and gives way to any claim that wins.

**Cost.** `orders.json` has one more field.

**Tried and failed.** Nothing.

**Test.** `mirror.TestAnErasureWaitsSevenDaysAndCanBeCancelled`, with a newer claim of the same version.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnErasureWaitsSevenDaysAndCanBeStopped`.
