# in-step-is-not-serving

State: fixed. Rank 1. Harm: wrong answer.

The first router called a second one "in step" while that served nobody, and for some seconds after it had been killed or had come back on an old copy.

**Found by.** Three independent checks on real routers, by models.

**Cause.** The first holder went by the follower's last message, which can be 8 s old. It also did not look at whether that message said that the follower serves.

**Fix.** It now requires that. It also asks the follower, during the command, for a content that nobody has in each folder. Only one that has looked on a disk with its copy answers "not found". Followers of 0.7.0 do so too.
A follower no longer calls itself in step unless it serves.

**Not built.** A ping. It would show that the follower runs, but not that its disk is there.

**Cost.** A status takes a round trip to each follower that seems to be in step, beside its scan. For one that has just failed, it waits for 5 s and says "checking".

**Test.** `holders.TestAFollowerIsInStepOnlyIfItWouldServeNow` and `replica.TestAFollowerThatDoesNotServeIsNotInStep`.
