# moved-inbox-silences-second-router

State: open. Rank 2. Harm: availability.

If you move an inbox while its second router is off, that takes no deliveries until it has met your router again.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** An inbox's grant is for one folder, so a move gives the same notice as a closing.

**Tried and failed.** Nothing yet. The offer could listen for a grant of its own, which a move keeps, but offers that are stored already would have to be carried over.

**Test.** `e2e.TestASecondRouterTakesDeliveriesForAnInboxThatMovedWhileItWasOff`, which is expected to fail.
