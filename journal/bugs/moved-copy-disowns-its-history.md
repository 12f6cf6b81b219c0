# moved-copy-disowns-its-history

State: fixed. Rank 1. Harm: wrong answer.

A second router that had started from a mirror hid its history and dropped its erasures, if its folder was moved with `tar`.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [A fix](reused-copy-gives-away-another-history.md) took any new date on the mirror's record for a new use of the folder.

**Fix.** Only a change of that record's bytes counts.

**Cost.** The record is read whenever its date has changed.

**Tried and failed.** Nothing.

**Test.** `mirror.TestACopyKeepsItsHistoryThoughAnothersRecordGetsANewDate`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestACopyKeepsItsHistoryThoughAnothersRecordGetsANewDate`.
