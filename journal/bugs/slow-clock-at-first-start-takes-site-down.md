# slow-clock-at-first-start-takes-site-down

State: fixed. Rank 3. Harm: availability.

A renewed copy that first started with a slow clock gave up the blocks and friends that its original had dropped since. No release had this.

**Found by.** An independent test of this release's fixes, by a model.

**How it showed.** With the clock five minutes slow, it lost a block and a friend in 2 runs of 2.

**Cause.** [The fix for a clock that was ahead](wrong-clock-hides-withdrawal-from-renewed-disk.md) stopped comparing as soon as either moment lay in the future.

**Fix.** If both do, they are compared, since it is then the present clock that is wrong.

**Elsewhere.** A clock that falls between the two moments looks like one that was ahead at the withdrawal. The router then takes the safe side, and `wick status` lists what it has lost.

**Cost.** None.

**Test.** `home.TestACopyThatFirstStartsWithASlowClockGoesByTheOrderOfEvents`, which fails with the fix taken out. The tester's script passed once, and once with its control.
