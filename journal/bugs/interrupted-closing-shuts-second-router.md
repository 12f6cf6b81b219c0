# interrupted-closing-shuts-second-router

State: fixed. Rank 2. Harm: availability.

If the closing of an inbox was interrupted, the inbox stayed open, but its second router refused deliveries for 15 minutes.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** A last collection shuts the spool before the command makes its change, and nothing undid that if the change never came.

**Fix.** The first router opens the spools again if the inbox and its claim still stand, 2 s after a command has left in mid-collection, or a minute after any other. That covers retirements and rekeys too, and a command that is killed.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAClosingThatIsGivenUpLeavesTheSecondRouterTakingDeliveries`.
