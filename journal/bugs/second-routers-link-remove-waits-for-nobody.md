# second-routers-link-remove-waits-for-nobody

State: open. Rank 2. Harm: exposure.

`wick link remove` at a second router that is cut off from most of the mesh exits with 0, while another second router still honours the link.

**Found by.** An independent test of [the arbiters' answers](../arbiters-that-answer.md), by a model, in 3 of 3 runs on real routers. The first router exits with 3 in the same place.

**Cause.** Only a first router knows its followers' arbiters, and waits for them.

**Fixed so far.** The command no longer says that the link is revoked at every router.

**Tried and failed.** Nothing else was built.

**What to try.** Have a follower ask the others' arbiters, as it does before it publishes alone.

**Test.** `e2e.TestASecondRouterInAnIslandReportsNoRevocationThatAnotherLacks` is expected to fail.
