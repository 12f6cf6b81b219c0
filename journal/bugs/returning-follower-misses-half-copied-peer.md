# returning-follower-misses-half-copied-peer

State: fixed. Rank 1. Harm: wrong answer.

A follower that returned served old and deleted files beside another that had the later ones, if that one still lacked a large file.

**Found by.** An independent test of folders and followers, by a model.

**How it showed.** Half of all answers were the old page, for as long as the first holder stayed off.

**Cause.** Followers compared only the numbers of their oldest files, which were equal.

**Fix.** Questions and answers also carry the number of the latest file. Followers are ranked by that first, and the lower one leaves readers to the higher and copies from it.

**Cost.** Messages have one more field. A follower of 0.3.1 ignores it, and so keeps the bug.

**Test.** `holders.TestAReturningFollowerTakesFromOneThatLacksALargeFile`, which fails without the field. The finder's script passed three times with its trigger and once without.
