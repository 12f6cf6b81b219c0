# audit-forgets-a-first-holders-catch-up

State: fixed. Rank 3. Harm: checks.

The audit blamed a mirror that rightly said that a site's first router was out of reach.

**Found by.** The audit's plan `merges` with the seed 550245074, in 1 of 58 cases.

**Cause.** The check gave holders 20 s from a start to meet. This one had a friend that was paused, so it spent those 20 s catching up, as the promises allow. The mirror came 2 s later.

**Fix.** The check also allows 5 s from the moment at which the record shows that the first holder had caught up, but no more than 30 s from its start.

**Cost.** None.

**Test.** Three planted cases in `audit/check/folders_test.go`, of which two are still breaches.
