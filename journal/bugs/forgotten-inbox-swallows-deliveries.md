# forgotten-inbox-swallows-deliveries

State: fixed. Rank 1. Harm: lost data.

After `wick site forget` on an inbox, its second router went on calling files delivered, and nobody collected them.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** Closing an inbox and retiring its second router both collect first, but forgetting it did neither.

**Fix.** The command refuses an open inbox that has a second router, and says to close it first. Closing collects, names what remains, and stops the second router.

**Cost.** One more command.

**Tried and failed.** Closing it in the same command was weighed, but whatever could not be collected would then have lost its inbox without the member's word.

**Test.** `e2e.TestAnInboxIsNotForgottenWhileASecondRouterTakesDeliveries`.
