# healed-split-serves-before-the-news

State: fixed. Rank 1. Harm: wrong answer.

When a home's line came back, a second router there could serve earlier pages and revoked links for some seconds.

**Found by.** An independent test of the core of 0.7.0, by a model, with a line of 1 Mbit/s and 900 new sites during the outage. In 2 runs of 2, 10 and 20 of 96 requests got the earlier page.

**Cause.** One tunnel inside the home kept the router from catching up again. Routes are sent before records, so its arbiters were within reach at once, and it served 3 s later, whatever it still lacked.

**Fix.** [Arbiters answer](../arbiters-that-answer.md). A router that has been in an island also [catches up again](../catching-up-again.md), which helps where there are no arbiters.

**Cost.** See those two entries.

**Test.** `replica.TestTheModelFindsEachPlantedBug`, `holders.TestAFollowerThatNoSignpostReachesServesNoOldFile` and `node.TestARouterThatWasInAnIslandCatchesUpBeforeItAnswers`.
