# refused-erasure-happens

State: fixed. Rank 2. Harm: wrong answer.

On a first router with a full disk, `wick history erase` said that no erasure was ordered, and the second router got the order all the same.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** The order was in memory, and so in the next message, before the attempt to store it had failed.

**Fix.** The command goes on, prints the receipts, says that a restart would lose the order, and exits with 3. If the router breaks off, it says that it cannot tell.

**Cost.** None.

**Tried and failed.** To take the order back was weighed. The message may have left by then.

**Test.** `e2e.TestAnErasureThatItsRouterCannotStoreIsNotDenied`.
