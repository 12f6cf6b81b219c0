# paused-machine-does-not-catch-up

State: fixed. Rank 1. Harm: wrong answer.

A second router in a virtual machine that had been paused could serve earlier pages and revoked links for some seconds afterwards.

**Found by.** An independent test of the core of 0.7.0, by a model. In 3 runs of 3, 6 to 19 of 64 requests got the earlier page.

**Cause.** Both clocks had stood still, and its tunnels were never all down at one moment, so nothing started a catch-up. By its own clock it had only just heard its first holder.

**Fix.** [No lease covers a visitor whose leg is younger than the lease](../arbiters-that-answer.md), and a paused router's friends close its legs. It also [catches up](../catching-up-again.md) when a friend's time has leapt.

**Cost.** After each new leg, a second router sends visitors on for about a round trip.

**What is left.** [A pause that no friend notices](unnoticed-pause-stretches-a-lease.md).

**Test.** `replica.TestTheModelFindsEachPlantedBug`, `node.TestARouterWhoseClocksStoodStillCatchesUpAtItsFriendsFirstWord` and `node.TestAVisitorToAPausedRouterComesByANewWay`.
