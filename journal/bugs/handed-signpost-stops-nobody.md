# handed-signpost-stops-nobody

State: fixed. Rank 2. Harm: wrong answer.

If the first router restarted or went deaf just after a second router had merged its signpost, it could publish an edit while that one served the version before, for up to about 10 s.

**Found by.** [The model of second routers](../replica-model.md).

**Cause.** Only the follower's notice told of such a merge. It comes after 8 s of silence and must then spread, whereas a first holder that has started counts a follower as away after 6 s.

**Fix.** The first holder stores which followers it has met since it prepared the signpost, before it sends them that. For one that then goes away, the next change takes a new signpost.

**Cost.** A follower that returns to a signpost gets its changes one write later, or 2 s later if that disk hangs. One that leaves again before it has acknowledged may cost one more signpost, as its notice did.

**Test.** `replica.TestTheModelFindsEachPlantedBug` has its story.
