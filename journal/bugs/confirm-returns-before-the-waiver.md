# confirm-returns-before-the-waiver

State: fixed. Rank 3. Harm: wrong answer.

A follower that was switched off right after `wick confirm` still [served files that were withdrawn later](confirmed-follower-gets-no-floor.md).

**Found by.** An independent test of the fixes to followers, by a model.

**Cause.** The command returned before the mesh had the waiver.

**Fix.** It waits up to 5 s for that. A follower that is outside the mesh tells it on its return.

**Test.** `holders.TestConfirmingAFollowerCoversNoLaterChange` stops the follower at once.
