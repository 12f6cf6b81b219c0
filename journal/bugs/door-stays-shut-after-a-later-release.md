# door-stays-shut-after-a-later-release

State: fixed. Rank 3. Harm: availability.

A router that had run a later release, and then went back to this one, could never open its door again, though it took that door to be open. No release had this fault, since none before left room for a later one.

**Found by.** Real routers beside a build that sets [every spare byte and bit](../room-for-later-releases.md). After one of six had gone back, the others had five doors.

**Cause.** A release that sets a door's feature bits must raise its beacon's sequence number. This one always signed number 2, which loses, and routers keep a door's best beacon until they need its room.

**Fix.** A door that finds a better beacon of its own signs the next number. If that beacon is just what it would sign itself, it keeps the number, so later restarts raise nothing.

**Tried and failed.** Considered and not built: announcing the later beacon as it is, whose tokens the router can derive. It would claim features that the router lacks.

**Cost.** The number is not stored. At each start such a router first offers its friends number 2, which shows them that the door is its own. So does a door that goes and comes with its router.

**Test.** `node.TestADoorOpensAgainAfterItsRouterHasRunALaterRelease` fails without the fix.
