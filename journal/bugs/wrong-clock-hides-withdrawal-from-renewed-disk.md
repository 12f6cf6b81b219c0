# wrong-clock-hides-withdrawal-from-renewed-disk

State: open. Rank 2. Harm: exposure.

An old disk that you renew serves again what you had taken back, if the clock said a later time at the withdrawal than at `wick renew`, unless it says a time between the two when the router starts. A clock that is behind at that start can also hide a withdrawal which the router hears of only later. Set the clock before you renew.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A folder was unpublished with the clock two hours ahead. With the clock right again, an old disk was renewed, and served that folder.

**Cause.** A renewed router heeds an old notice only if its moment is before the renewal, since a later one may come from the original of a copy. Both moments come from clocks.

**Fix.** In part. A moment that lies over a minute in the future shows that a clock was wrong. Such a notice now counts if the mesh has it when the renewed router first catches up.

What is left looks exactly like a copy that is renewed, and whose original then takes something back before the copy first starts. That copy must lose nothing.

**Tried and failed.** Heeding every notice at the first catch-up needs no clock. It was not built, as it would take the site down when a member moves a directory, renews it, and forgets the block on the old machine before starting the new one.

**Elsewhere.** [wrong-clock-at-renewal-takes-site-down](wrong-clock-at-renewal-takes-site-down.md) is the other direction.

**Cost.** If its original's clock is ahead, a copy loses what that takes back before the copy's first start.

**Test.** `home.TestARenewedOldDiskHeedsWhatWasTakenBackWithTheClockAhead` fails without the fix. `home.TestAnOldDiskThatIsRenewedWithTheClockBehindHeedsEveryWithdrawal` is expected to fail. The finder's script failed in 2 of 2 runs before the fix, and passed after it, once with its trigger and once without.
