# stopped-follower-shows-earlier-version

State: fixed. Rank 2. Harm: wrong answer.

When a split healed, a second router that its arbiters had stopped could show the version before a published edit, until it had copied that.

**Found by.** [The model of second routers](../replica-model.md).

**Cause.** It took itself to have shown that version up to then, since it asked only whether the signpost had stopped it.

**Fix.** It asks for its whole standing.

**Cost.** Readers of that page wait for the relay.

**Test.** `replica.TestTheModelFindsEachPlantedBug` has its story.
