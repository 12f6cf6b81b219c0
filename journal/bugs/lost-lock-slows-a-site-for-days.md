# lost-lock-slows-a-site-for-days

State: fixed. Rank 3. Harm: availability.

If all of a router's friends restarted while it was off, its sites' first pages took two round trips in place of one, for days. No release had this.

**Found by.** [The gate for slot keys](../slot-keys-gate.md), in which 0.5 to 1% of first pages took two trips, against a limit of 0.5%. On routers that are off at night, 3 to 4% did.

**Cause.** Friends kept the lock on the slot keys only in memory. A site that has lost it waits for its next usual beacon, since an early one would name its router.

**Fix.** [Friends store it under their own locks](../lost-locks.md). It is still lost if every router that could bring it back is off at once, which no design can help: something has to stay on to forget.

**Test.** `node.TestAFirstPageTakesOneTripAnHourAfterAllFriendsHaveRestarted`, and `slotkey.TestALockOutlastsTheAbsencesOfAllButOneRouterOfALine`.
