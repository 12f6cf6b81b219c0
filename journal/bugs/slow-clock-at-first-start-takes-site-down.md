# slow-clock-at-first-start-takes-site-down

State: fixed. Rank 3. Harm: availability.

A renewed copy that first started with a slow clock gave up the blocks and friends that its original had dropped since. No release had this.

**Found by.** An independent test of this release's fixes, by a model.

**How it showed.** With the clock five minutes slow, it lost a block and a friend in 2 runs of 2.

**Cause.** [The fix for a clock that was ahead](wrong-clock-hides-withdrawal-from-renewed-disk.md) stopped comparing as soon as either moment lay in the future.

**Fix.** At first the two moments decided if both lay in the future. Now [no clock decides](wrong-clock-hides-withdrawal-from-renewed-disk.md) at the first catch-up. What the original has taken back by then is paused on the copy, and one command brings it back.

**Elsewhere.** Nothing.

**Cost.** That command.

**Test.** `home.TestAnOldDiskThatIsRenewedWithTheClockBehindHeedsEveryWithdrawal` has this clock among its cases, and checks that nothing is lost.
