# paused-follower-takes-an-old-word

State: fixed. Rank 2. Harm: wrong answer.

One of two second routers whose machine had been paused could serve an earlier page, if the first router had failed amid an edit meanwhile.

**Found by.** [The model of second routers](../replica-model.md), with seed 5856, in a search of 3,000 new stories. It was not shown on real routers.

**Cause.** The other follower had published the edit by a notice. That stops a follower until the first holder has vouched for it, and among two followers any word of the last 8 s counted.
The paused machine's clocks had stood still, so a word that was 30 s old passed for a fresh one.

**Fix.** That word counts only if it answers a ping from after the follower's newest leg, as a lease does.

**Cost.** One round trip after a new leg.

**Test.** `replica.TestTheModelFindsEachPlantedBug` has its story.
