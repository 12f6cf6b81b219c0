# upgrade-on-full-disk-does-not-start

State: fixed. Rank 3. Harm: availability.

A router whose disk was full did not start after an upgrade from 0.4.0 or earlier.

**Found by.** An independent test of the operator's tools, by a model. Its script failed two runs of two.

**Cause.** `claims.db` had to be rewritten in the new format before it was opened.

**Fix.** The store reads the old file into memory, and replaces it at the first write that finds room. Until then it acknowledges no new claim, as on any full disk.

**Cost.** Until there is room, the router keeps the store in memory: 817 bytes for each block.

**Tried and failed.** Nothing.

**Test.** `store.TestAnOldStoreOpensOnAFullDiskAndIsReplacedOnceThereIsRoom`, which fails without the fix. The finder's script passed two runs of two, and one without its trigger.
