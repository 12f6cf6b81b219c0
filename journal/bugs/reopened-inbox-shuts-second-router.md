# reopened-inbox-shuts-second-router

State: fixed. Rank 2. Harm: availability.

After an inbox was closed and opened again, its second router refused deliveries for 15 minutes.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** The last collection shuts the spool for that long, and only a new joining opened it.

**Fix.** A new offer of an inbox opens it too.

**Cost.** None.

**Tried and failed.** Nothing else was tried.

**Test.** `e2e.TestASecondRouterTakesDeliveriesForAReopenedInbox`.
