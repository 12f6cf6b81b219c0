# short-routes-locate-an-owner

State: fixed. Rank 2. Harm: exposure.

A member could announce doors that only the routers within a chosen distance heard of. If a site then took one as a herald, its owner was within that distance.

**Found by.** A model that had found [the same for readers](short-routes-locate-a-reader.md).

**Cause.** An owner draws heralds from the doors that it remembers, and takes fallback heralds from its own table. After its first hour it takes in only a few new doors a day, and it needs fallback heralds only while most named ones fail.

**Fix.** Such a door has nearly the highest metric. Beyond half of that, a door's chance to be remembered or taken as a fallback herald halves with every 96, so there is no edge to aim at.

**Cost.** A mesh with routes of over 50 of the slowest links learns of its far doors late, and its owners and entries may disagree on fallback heralds. By arithmetic, a door in the sloping part is still 0.7% likelier to be taken for each unit of nearness. No study plays that.

**Test.** `node.TestABeaconDoesNotShowWhichDoorsItsOwnerHasRoutesTo` and `node.TestAnOwnerTakesNoFallbackHeraldThatOnlyItsNeighboursHearOf` fail without the fix.
