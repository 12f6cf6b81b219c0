# one-of-two-followers-goes-back

State: open. Rank 2. Harm: wrong answer.

If the first router fails just after an edit while one of two second routers is stalled or split off, a reader can get the edit from one of them and then the version before from the other.

**Found by.** [The model of second routers](../replica-model.md), in 3 of 6,000 stories of fresh seeds, and 3 of 1,800 that were aimed at arbiters. It was not run with real routers.

**Causes and fixes.**

1. Both followers gave the notice by which one publishes alone, within about a second, and each took it for its own. The notice now depends on the follower's rank, and the later rank gives way. That mends the first two stories.
2. After two edits in a row, followers published both at once, and each showed its own copy in place of the lost second one. A follower now gives up a version that was never published by itself, if another is still copying that path.
3. A follower that heard a first holder on an old disk needed no arbiters, so another's notice did not stop it. Only a first holder that serves now stands in for them.

**Test.** `replica.TestNoFollowerGoesBackInOtherWays` has the remaining stories, and is expected to fail.
