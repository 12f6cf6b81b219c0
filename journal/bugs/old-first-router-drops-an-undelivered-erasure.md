# old-first-router-drops-an-undelivered-erasure

State: fixed. Rank 2. Harm: exposure.

If a second router was off during an erasure, and the first router's disk was put back before they met, the order was gone without a word.

**Found by.** The fix of [old-disk-forgets-an-erasure](old-disk-forgets-an-erasure.md), of which it was a rest.

**Cause.** The order lay only in the first router's edition.

**Fix.** An order that is not delivered at once also goes into the sealed copy at friends. An old disk repeats it from there under the same claim, and its status tells of it. A later rekey cancels it, since a thief may have given it.

**Cost.** Friends keep the latest 16, of up to 800 bytes each. Such an order has no stamps, and marks only for up to some 40 files. Beyond that it spares what the second router had not ended before it went off, so the status asks for the command again.

**Tried and failed.** To keep the order's stamps was weighed. They grow with every restart, and a follower would wait for ever for those of the lost time.

**Test.** `e2e.TestAnOrderFromALaterDiskTakesATextThatWasWithdrawnWhileTheSecondRouterWasOff` and `e2e.TestWhatBecomesOfAnErasureWhenItsSecondRouterIsShutOff`.
