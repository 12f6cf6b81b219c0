# full-lender-hides-a-follower

State: fixed. Rank 2. Harm: wrong answer.

One follower caught up from another whose disk was full, and which was then restarted. No later change raised a floor, and the one that had caught up served deleted files alone.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** The lender could not store what it had lent, and handed out the files all the same.

**Fix.** A follower that cannot store that waives the floor in the mesh, as a first holder does. Having each follower that overcomes a floor waive it was not built: that is one more claim in plain use, from a router that may be switched off next.

**Cost.** One waiver and one more floor. A lender that is killed in the second or so before the mesh has the waiver still forgets.

**Test.** `holders.TestAFollowerThatCaughtUpWithAForgetfulOneIsToldAgain`. The finder's script passed with its trigger, and without.
