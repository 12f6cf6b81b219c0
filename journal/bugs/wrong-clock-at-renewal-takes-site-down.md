# wrong-clock-at-renewal-takes-site-down

State: fixed. Rank 3. Harm: availability.

A copy of a directory that was renewed with its clock ahead gave up a block when the original later forgot it.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The copy was renewed two hours ahead, and then ran with a right clock. After `wick block forget` on the original, the site was down on both.

**Cause.** The moment of the renewal lay in the future, so the original's later notices passed for earlier ones.

**Fix.** When a renewed router first catches up, it lowers that moment to the present. From then on it also heeds no old notice while either moment lies in the future.

**Tried and failed.** Nothing.

**Elsewhere.** Until that first catch-up the copy may as well be an old disk, so it [takes the safe side](wrong-clock-hides-withdrawal-from-renewed-disk.md), and `wick status` lists what it has lost.

**Cost.** If the clock is behind at that catch-up, a notice from before the renewal that only arrives afterwards may be ignored.

**Test.** `home.TestACopyThatWasRenewedWithTheClockAheadKeepsWhatItsOriginalTakesBack` fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, once with its trigger and once without.
