# restore-on-second-router-misses-the-time

State: fixed. Rank 1. Harm: wrong answer.

A restore on a second router, or on a recovered first one, could give a version from up to 20 s before or after the time that was asked for, and report success.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** The history's times carry the secret offset of the first router that made them. No other router can take that off, and none allowed for it.

**Fix.** A restore names as unsure each file that changed within the margin that it cannot know. A first holder notes since when the offset has been its own.

**Cost.** Such a restore reads the whole history of its path as well. Times from before the upgrade get the margin too, also on the router that made them.

**Tried and failed.** One offset for all of a site's first routers was weighed, and not built, since the histories that exist have another.

**Test.** `e2e.TestARestoreThatLacksTheFirstRoutersClockNamesWhatChangedAroundThen`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `e2e.TestARestoreNamesWhatChangedWithinSecondsOfItsTime`.
