# shelf-abuse

State: open. Rank 2. Harm: availability.

A stranger can fill a router's shelf, and a hostile site can aim its readers at that router's line.

**Found by.** [A reading of the code](../shelves-lesser-finds.md), by a model that had not written it. Only the filling of places was played.

**Cause.** A shelf does not know who asks, so it has no share for each asker. A stranger can hold its 512 places with 34 requests a second, or push all its pieces out. Each place may queue a copy of a piece, beyond the shelf's 32 MiB. An order of 320 bytes draws 64 KiB from any shelf, within that router's `limit_mbit`.
Shelves can also link a site to its owner: `shelves = "none"` shows both at the door and at the site, and a router's sites share one limit on lent pieces.

**What to try.** Share places and bytes among the friends by which requests come, as a full door does with its guests.

**Test.** `shelf.TestAStrangerCannotTakeAllOfAShelfsPlaces`, which is expected to fail.
