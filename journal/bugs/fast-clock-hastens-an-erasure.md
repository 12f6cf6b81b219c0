# fast-clock-hastens-an-erasure

State: fixed. Rank 1. Harm: lost data.

A second router that started with its date a week ahead carried out an erasure at once, if too few witnesses answered.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [The first fix](slow-clock-hastens-an-erasure.md) took a clock that nobody had contradicted for a right one.

**Fix.** Until witnesses have vouched for the time, an erasure goes by [the bin's rule for leaps](slow-clock-empties-the-bin.md).

**Cost.** A router without witnesses that was off for days erases later.

**Tried and failed.** Nothing.

**Test.** `mirror.TestAFastClockWithoutWitnessesHastensNoErasure`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnErasureWaitsSevenDaysAndCanBeStopped`.
