# audit-owes-a-reading-to-a-stopped-follower

State: fixed. Rank 2. Harm: checks.

The audit's check **served** blamed a second router that had rightly stopped before it could first answer after a restart.

**Found by.** The plan `upgrade-followers` with seed 9 on crowded cores, with 29 breaches in 1,930 readings.

**How it showed.** A follower restarted at 21.7 s, and looked for its first holder until 28.8 s. A router whose earlier release had taken 9 s to stop [came over with the signpost](audit-misses-news-that-crosses-a-split.md) at 28.6 s.

**Cause.** The check asked whether the news had crossed when a reading began. Readings that began during the search were thus owed by a follower that had to stop.

**Fix.** For those it asks whether the news had crossed when the follower first opened a file, or 13 s after its return if that is sooner. The checks of what was answered are unchanged.

**Not built.** A shorter search. News can cross during a search of any length.

**Since then.** The plan no longer splits the mesh, so [this excuse has gone](audit-excuses.md), with its test.
