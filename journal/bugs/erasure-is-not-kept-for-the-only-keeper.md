# erasure-is-not-kept-for-the-only-keeper

State: fixed. Rank 3. Harm: wrong answer.

With a site's only second router off, `wick history erase` ordered nothing, though the manual said that the router would get the order later. If another was up that had joined after the deletion, the command said that nothing was kept of the path.

**Found by.** A model that followed the manual, with routers in virtual time.

**Cause.** The command looked for the path among the routers within reach before it stored an order.

**Fix.** While a second router is absent, the first keeps the order in any case, and the command exits with 3. `--cancel` works then too. An unpublished folder still needs a router within reach, since only that knows its ID.

**Cost.** A mistyped path is not noticed meanwhile.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnErasureReachesTheOnlyKeeperOfAVersionThoughItIsOff`.
