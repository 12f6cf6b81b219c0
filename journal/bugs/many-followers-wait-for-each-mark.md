# many-followers-wait-for-each-mark

State: fixed. Rank 3. Harm: availability.

After an outage, the last of seven second routers could take over a minute to be in step, and could not have served alone meanwhile.

**Found by.** [The model of second routers](../replica-model.md), in its first story with seven followers.

**Cause.** Each acknowledgement of a signpost waits for a sealed page, which takes 10 s or more, and the first holder waited for one follower's at a time.

**Fix.** One wait stands for all the followers that need it.

**Cost.** None.

**Test.** `replica.TestSevenFollowersAreSoonInStepAfterASignpost`.
