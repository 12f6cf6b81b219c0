# lost-lock-slows-a-site-for-days

State: open. Rank 3. Harm: availability.

With slot keys on, which they are not by default, and if all of a router's friends restart while it is off, its sites' first pages take two round trips in place of one, for days. Nothing else is lost.

**Found by.** [The gate for slot keys](../slot-keys-gate.md), in which 0.5 to 1% of first pages took two trips, against a limit of 0.5%. On routers that are off at night, 3 to 4% did.

**Cause.** Friends keep the lock on the slot keys only in memory. A site that has lost it waits for its next usual beacon, since an early one would name its router.

**What would end it.** More keepers than a router's three to eight friends, or more frequent beacons for all sites.

**Test.** `node.TestAFirstPageTakesOneTripAnHourAfterAllFriendsHaveRestarted`, which is expected to fail.
