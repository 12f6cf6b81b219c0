# new-site-waits-behind-other-sites-keys

State: fixed. Rank 3. Harm: availability.

A site that was claimed within about half an hour of hundreds of others got no slot keys, so for up to two days its first pages took two round trips.

**Found by.** Reading the vault while tracing [a big owner's memory](owner-of-3000-sites-exceeds-its-budget.md), by a model.

**Cause.** Keys were derived in the order in which they had become due. Those of the other sites' second terms, which nobody needs for days, had been due for longer. The new site's secret must be gone within ten minutes, and was before its turn came.

**Fix.** Terms that have begun go first, and take turns. The others go one after another.

**Cost.** None.

**Test.** `slotkey.TestASiteThatComesDuringABacklogGetsItsKeys`.
