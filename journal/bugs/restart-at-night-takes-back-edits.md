# restart-at-night-takes-back-edits

State: fixed. Rank 2. Harm: availability.

If a first router restarted while its second router and most arbiters were away, it answered 503 for every page that had been edited since that second router left, although readers had long had those.

**Found by.** A test of [arbiters](../arbiters-tested.md), by a model that had not written them, in virtual time. Release 0.6.0 served such pages in a mesh of under 16 routers, and was dark in a larger one.

**Cause.** What was published was kept only in memory. A start worked it out anew from the signpost, which now counts only with routes to the arbiters.

**Fix.** A first holder stores what it has published past a follower. That costs one more write of its notes for each such change.

**Test.** `holders.TestWhatWasPublishedByDayStaysSoAfterARestartAtNight`.
