# lenders-old-disk-hides-a-follower

State: fixed. Rank 2. Harm: wrong answer.

One follower caught up from another while the first holder was off. The other's directory was then put back. No later change raised a floor, and the one that had caught up served deleted files alone.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** Only the lender's stored `lent` tells the first holder that a follower is above the floor again, and the copy had an old one.

**Fix.** A follower on a copy of its directory stores at least the mesh's floor as lent, before any holder vouches for it. That number never falls.

**Cost.** At most one needless floor. A snapshot that does not pass for a copy gives the lender no cause for doubt, as with [a first holder](old-disk-thinks-follower-is-shut-out.md).

**Test.** `holders.TestAFollowerThatCaughtUpWithAForgetfulOneIsToldAgain`. The finder's script passed with its trigger, and without.
