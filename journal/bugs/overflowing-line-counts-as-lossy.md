# overflowing-line-counts-as-lossy

State: fixed. Rank 2. Harm: exposure.

On a line that drops what it cannot carry and hardly queues, a reader's downloads could make an owner count its link as lossy. Its metrics then changed, and its site moved to a second friend.

**Found by.** A measurement that followed the fix for [lossy links](../lossy-links.md), by a model. No release had it.

**How it showed.** One tunnel filled a simulated line of 1 Mbit/s, behind a policer or a buffer of 10 ms. It counted as lossy after 7 and 23 s. Lines of 128 kbit/s did after 2 to 9 s.

**Cause.** The gauge trusted the sender to cut its rate. With no delay to go by, the rate swings up to four times the line's, and 60% of the packets are lost.

**Fix.** Before the verdict, the sender [keeps to its least rate](../lossy-links.md#loss-from-load), at which an overflow ends.

**Tried and failed.** That entry has four other rules.

**Elsewhere.** A line that overflows even at the least rate can still count as lossy: one of 64 kbit/s or less, or [one that many friends fill at once](friends-swamp-a-slow-line.md).

**Cost.** A lossy link is left [two to four seconds later](../lossy-links.md#loss-from-load). An overflowing line slows to 64 kbit/s now and then, for about as long.

**Test.** `tunnel.TestALineThatOverflowsIsNotTakenForALossyOne`, which fails without the fix, and passed with seven seeds and delays. The sweep of loss from 30 to 95% still passes. It was not shown on real routers.
