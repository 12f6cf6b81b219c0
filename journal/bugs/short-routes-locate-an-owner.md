# short-routes-locate-an-owner

State: open. Rank 3. Harm: exposure.

A member can announce doors that only the routers within a chosen distance hear of. If a site then takes one as a herald, its owner is within that distance.

**Found by.** A model that had found [the same for readers](short-routes-locate-a-reader.md).

**Cause.** An owner draws heralds from the doors that it remembers, and takes fallback heralds from its own table. After its first hour it takes in only a few new doors a day, and it needs fallback heralds only while most named ones fail.

**What to try.** Have a far door confirm that it has a route to each herald before the beacon names it.

**Test.** `node.TestABeaconDoesNotShowWhichDoorsItsOwnerHasRoutesTo`, which is expected to fail. Its owner is in its first hour.
