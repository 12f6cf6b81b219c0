# log-names-second-router

State: fixed. Rank 3. Harm: exposure.

When deliveries waited, the log named the second router, and showed that the router has an inbox.

**Found by.** The independent check's plan for inboxes.

**Cause.** Every problem that the status tells was logged too.

**Fix.** Those of collecting and of the outbox show only in the status.

**Test.** `e2e.TestRetiringASecondRouterCollectsFirstOrNamesWhatRemains`.
