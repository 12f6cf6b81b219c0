# two-of-three-followers-stay-stopped

State: not shown. Rank 2. Harm: availability.

With three second routers and an edit that none has copied, two of them now and then stay stopped beside one that serves.

**Found by.** A model that repeated `holders.TestThreeFollowersKeepAPageUpWhoseEditNoneHasCopied`, which fails so in 2 runs of 890. It gave no wrong answer.

**Cause.** It is not traced. Since [whole editions](../whole-editions.md) that test had failed about 1 run in 30, for a cause that is mended. It has no seed, so a failure cannot be played again.
