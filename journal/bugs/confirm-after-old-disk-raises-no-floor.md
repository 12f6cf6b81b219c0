# confirm-after-old-disk-raises-no-floor

State: fixed. Rank 2. Harm: wrong answer.

After a first holder had come back on an old disk, met its follower and been confirmed, no change raised a floor. The follower, which was off by then, served deleted and edited files alone.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** The first holder took its own number for the most that the follower could have. While it is set back, that is below the follower's, which so passed for shut out.

**Fix.** The most is never below what the follower has reported, nor below a floor that it was told is void. Both are stored.

**Cost.** One more floor for such an absence, and one write of `editions.json` for each void floor.

**Test.** `holders.TestAFollowerThatHasMetAnOldDiskIsToldOfChangesAfterAConfirm`. The finder's script passed with its trigger, and without.
