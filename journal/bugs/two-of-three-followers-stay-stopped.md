# two-of-three-followers-stay-stopped

State: fixed. Rank 2. Harm: availability.

With three second routers whose first router had just failed, two of them now and then stayed stopped beside one that served.

**Found by.** A model that repeated `holders.TestThreeFollowersKeepAPageUpWhoseEditNoneHasCopied`, which failed so in 2 runs of 890. It gave no wrong answer.

**How it was traced.** The test has no seed. It was repeated with a log of each follower's state after every step, and failed 3 runs of 1,504, all in the same way.

**Cause.** The first holder failed before it had acknowledged that two followers had its last signpost. Such a follower stops if it loses the first holder while another follower still hears that, and goes on when a follower that serves says that it hears it no more.
Each notices the loss 8 s after its own last ping. The acknowledged follower noticed first, and said so. The other two noticed within 0.1 s of each other, so each stopped for the other's word, which was still that it heard the first holder.
Neither served, so neither could vouch for the other, and the third had nothing new to say.

**Fix.** A follower also goes by what it has already been told. It serves while no follower hears the first holder, and one that the first holder has acknowledged serves the very same edition.

**Not built.** Any follower that serves could have repeated its word. Two that are only vouched for would then keep each other serving, although the arbiters have the notice of neither.

**Test.** `replica.TestAFollowerThatHasLostTouchGoesOnBesideOneThatServes`.
