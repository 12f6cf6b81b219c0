# misses-fill-a-holder

State: fixed. Rank 3. Harm: availability.

A reader who reported false misses could make a crowded site's router keep more than its 32 MiB of lent pieces. No release had this.

**Found by.** A model that had not built [shelves](../shelves.md).

**How it showed.** 522 orders for one piece, each missed and never acknowledged, left 522 copies of it.

**Cause.** The limit let through any piece that was lent already. But one that no door has is put anew, and that makes a new copy.

**Fix.** Only a piece that a door still has is let through.

**Test.** Shelves and their tests are gone, and [the depot](../depot.md) has taken their place. `session.TestEveryByteArrivesOnceThroughABadGuardAndBreaks` finds that a holder keeps nothing after misses.
