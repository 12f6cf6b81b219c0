# reinvited-router-drops-its-erasures

State: fixed. Rank 1. Harm: exposure.

A retired second router that was invited again dropped the erasures that it had been said to carry out.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** A new invitation voids a copy's erasures, and to retire the last second router made the first forget its orders.

**Fix.** The first router [keeps its orders](rekey-drops-an-undelivered-erasure.md), and the copy takes such a one anew.

**Cost.** The seven days begin again.

**Tried and failed.** Nothing.

**Test.** `e2e.TestWhatBecomesOfAnErasureWhenItsSecondRouterIsShutOff`.
