# returning-friend-holds-back-the-news

State: fixed. Rank 1. Harm: wrong answer.

After a friend's router came back, a second router behind it could give readers an earlier page after they had had the later one, and serve revoked links.

**Found by.** An independent test of the core of 0.7.0, by a model. Routers only went off and on. In 3 runs of 3, 80 to 120 of 160 requests got the earlier page.

**Cause.** A second router took 3 s of routes to its arbiters as proof that it had their records. The friend carried routes while it was still catching up, and passed on only 64 records at once.
For the rest it sent Missed, but a router that had caught up did not compare trees with one that had not. That could last for 30 minutes.

**Fix.** [Arbiters answer](../arbiters-that-answer.md), so no right answer depends on when a record arrives. For speed, a router now also [compares trees](../catching-up-again.md) with a friend that is catching up and has news for it.

**Cost.** See those two entries.

**Test.** `replica.TestTheModelFindsEachPlantedBug`, `node.TestAFollowerFromWhichARecordIsWithheldHasNoLeaseOnceThatCounts` and `directory.TestNewsComesFromAFriendThatIsCatchingUp`.
