# trickle-sends-many-hellos

State: fixed. Rank 3. Harm: availability.

A download that trickled at one byte a second sent 160 hellos in eight minutes, instead of eight at most.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** The test of trickles passed only at two bytes a second.

**Cause.** Reading a record's length took two bytes out of the count whose growth is the sign of life.

**Fix.** The count includes the length.

**Cost.** None.

**Test.** `session.TestADownloadThatTricklesByEveryWayMovesEverMoreRarelyAndLivesOn` now runs at one byte a second, and fails without the fix.
