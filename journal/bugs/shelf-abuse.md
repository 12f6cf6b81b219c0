# shelf-abuse

State: fixed. Rank 2. Harm: availability.

A stranger could take all of a shelf's places, or push all its pieces out.

**Found by.** [A reading of the code](../shelves-lesser-finds.md), by a model that had not written it. Only the filling of places was played.

**Cause.** A shelf does not know who asks, so it has no share for each asker. A stranger can hold its 512 places with 34 requests a second, or push all its pieces out. Each place may queue a copy of a piece, beyond the shelf's 32 MiB. An order of 320 bytes draws 64 KiB from any shelf, within that router's `limit_mbit`.
Shelves can also link a site to its owner: `shelves = "none"` shows both at the door and at the site, and a router's sites share one limit on lent pieces.

**Fix.** A full shelf no longer refuses a newcomer. It ends the oldest transfer, or drops the oldest piece, of the friend by which most have come. So a flood displaces only what comes by the same friends, and must outrun each transfer.
[No site uses shelves by default](shelves-show-what-others-read.md), so none is linked by them unless its member chooses. [A site could also load a shelf's line](site-aims-readers-at-a-shelf.md).

**Cost.** In a true crowd of over 512 at one shelf, the slowest transfer is cut where the newest was refused. Either reader resumes at the holder.

**Test.** Shelves and their tests are gone, and [the depot](../depot.md) has taken their place. `depot.TestNewcomersTakeOnlyThePlacesOfHoldersThatAreLongAway` and `depot.TestGuestsHaveEqualSharesAndKeepTheirFirstDocuments` have its bounds.
