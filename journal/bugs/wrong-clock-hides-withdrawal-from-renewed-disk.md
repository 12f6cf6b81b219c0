# wrong-clock-hides-withdrawal-from-renewed-disk

State: fixed. Rank 2. Harm: exposure.

An old disk that was renewed served again what had been taken back, if the clock said a later time at the withdrawal than at `wick renew`.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A folder was unpublished with the clock two hours ahead. With the clock right again, an old disk was renewed, and served that folder.

**Cause.** A renewed router heeds an old notice only if its moment is before the renewal, since a later one may come from the original of a copy. Both moments come from clocks.

**Fix.** No clock decides at the first catch-up. Every notice of an old key that is there by then pauses its grant, and the member decides. That took the place of the rules for moments in the future and for clocks that were never set.

**Tried and failed.** Dropping the moments altogether. A renewed old disk whose first friend is behind hears of a withdrawal only later, and would then have served it again. So a later notice that is dated before the renewal pauses too. A wrong clock and a friend who is behind must now come together.

**Elsewhere.** [wrong-clock-at-renewal-takes-site-down](wrong-clock-at-renewal-takes-site-down.md) is the other direction.

**Cost.** A member who moves a directory, renews it, and forgets the block on the old machine before starting the new one must run `wick block resume` there.

**Test.** `home.TestAnOldDiskThatIsRenewedWithTheClockBehindHeedsEveryWithdrawal` and `home.TestARenewedOldDiskHeedsWhatWasTakenBackWithTheClockAhead` fail without the fix.
