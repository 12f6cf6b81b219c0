# fast-clock-hides-from-an-erasure

State: fixed. Rank 2. Harm: exposure.

A version that went to the bin while a second router's date was days ahead outlived a later erasure.

**Found by.** An independent test of writers' tools, by a model, which saw it once.

**Cause.** An order spares what was binned over a day after it, so that a thief cannot order erasures in advance.

**Fix.** An order counts as given no earlier than anything that the bin has then.

**Cost.** After such a clock, a thief's order also takes what he deletes during its seven days.

**Tried and failed.** Nothing.

**Test.** `mirror.TestAnErasureTakesWhatWasBinnedUnderAFastClock`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnErasureTakesWhatWasBinnedUnderAFastClock`.
