# rekey-drops-an-undelivered-erasure

State: fixed. Rank 2. Harm: exposure.

If a second router was off during an erasure, a rekey before its return dropped the order. After a rekey, its old disk also got back what had long been erased.

**Found by.** The fix of [old-disk-forgets-an-erasure](old-disk-forgets-an-erasure.md), of which it was a rest.

**Cause.** The first router forgot all orders whenever a claim shut off all second routers, since a thief may have given them.

**Fix.** It keeps them. A rekey still stops each erasure that has begun to wait: the copy ends it for good, and the command gives its notice. It counts the others, and says how to cancel them.

**Cost.** Somebody who had the first router for a while, when all second routers were off, leaves an order that a rekey on that same router only tells of. It still waits seven days, with a warning. A second router on 0.7.0 takes a stopped order again, if only a repetition had brought it.

**Tried and failed.** To ask the second routers before the rekey was weighed, and would delay it when it is urgent.

**Test.** `e2e.TestWhatBecomesOfAnErasureWhenItsSecondRouterIsShutOff`.
