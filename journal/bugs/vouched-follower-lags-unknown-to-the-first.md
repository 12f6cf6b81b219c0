# vouched-follower-lags-unknown-to-the-first

State: fixed. Rank 2. Harm: wrong answer.

A second router that reached only another second router could serve each edit's version before for a moment after it was published, or for 8 s if their meeting stalled.

**Found by.** [The model of second routers](../replica-model.md).

**Cause.** It got the signpost from the other follower, and gave no notice while it heard that one. The first holder took it to be stopped.

**Fix.** A follower says whether it hears the first holder. If it does, it vouches for nobody, and a follower that the first holder has not acknowledged stops serving.

**Cost.** Such a follower sends readers on until it meets the first holder itself. Two other holders are serving then.

**Test.** `replica.TestTheModelFindsEachPlantedBug` has its story.
