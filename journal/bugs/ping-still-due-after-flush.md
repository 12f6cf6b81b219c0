# ping-still-due-after-flush

State: fixed. Rank 3. Harm: availability.

A router on a lossy line now and then woke once more than it had to.

**Found by.** `tunnel.TestExactlyOnceThroughEveryFault`, when a change of the wire moved its seeded runs. It then failed with 1 of 1,200 seeds.

**Cause.** The gap between pings grows with the age of the oldest packet that awaits an answer. `Flush` looked for a due ping first, and then gave that packet up as lost, which narrowed the gap.

**Fix.** It looks again after it has found losses.

**Test.** `tunnel.TestAPingThatALossMakesDueGoesInTheSameFlush` runs that seed, and fails without the fix.
