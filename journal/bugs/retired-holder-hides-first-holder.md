# retired-holder-hides-first-holder

State: fixed. Rank 1. Harm: availability.

After `wick holder remove`, a retired router that was left running made the site's pages take up to 45 s, or fail.

**Found by.** An independent test of the core, by a model.

**Cause.** It went on looking for its first holder with a pass that every holder refuses. Heralds counted that as in [revoked-reader-hides-first-holder](revoked-reader-hides-first-holder.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `door.TestHellosThatEveryHolderRefusesKeepNoHolderFromItsReaders`. In the finder's script the slowest of 60 pages now took 0.8 s. It also passed without its trigger.
