# old-first-holder-serves-after-20s

State: fixed. Rank 1. Harm: wrong answer.

A first router that knew its directory to be put back served its old files after 20 s, if no second router had met it by then.

**Found by.** The audit, which got 2 and 20 old answers in two runs.

**Cause.** A wait stood in for evidence. The signpost does not catch such a disk, since none is posted while followers keep up.

**Fix.** A first holder with followers stores that it is *unconfirmed* when it finds its directory put back, and counts as behind from then on, also after a restart. That ends when it has merged with a follower that may serve, or with all its followers, or when its member runs `wick confirm`. Until then it neither vouches for a follower nor accepts its acknowledgement, so an old disk and a follower that was shut out cannot let each other in. `wick status` says what to do.

**Cost.** While its second routers are off, such a router serves only files that are new, until its member confirms.

**Tried and failed.** The wait was once raised from 6 to 20 s, which only moved the bug.

**Test.** `holders.TestADiskThatIsKnownToBeOldServesOnlyAfterAFollowerOrItsMemberHasSpoken` and `holders.TestAnOldDiskAndAFollowerThatWasShutOutDoNotVouchForEachOther`.
