# old-disk-gives-too-low-a-floor

State: fixed. Rank 2. Harm: wrong answer.

A first holder whose directory was put back, or that restarted after its disk had been full, took numbers a second time. The floor that it raised for a later change was below the number of a follower that was off, which then served deleted and edited files alone.

**Found by.** An independent test of followers, by a model, once for each of the two causes.

**Cause.** It took its stored number for the most that an absent follower could have.

**Fix.** It doubts that if its directory is a copy, or its folder is not as it had stored it. Once a follower has not asked for 10 s after such a start, files other than the stored ones take a number beyond any that may have been lost.

**Cost.** It cannot tell which files that follower has. So one that has the present files [may leave readers waiting](restored-directory-shuts-out-a-whole-follower.md), until it meets the first holder or its member runs `wick confirm`. The floor's version shows the leap, as it does after `wick confirm`.

**Elsewhere.** [A snapshot with the folder in it](old-disk-thinks-follower-is-shut-out.md) gives it no cause for doubt.

**Test.** `holders.TestAFollowerIsToldOfAChangeAfterALostTime`. Both of the finder's scripts passed once with their trigger, and once without.
