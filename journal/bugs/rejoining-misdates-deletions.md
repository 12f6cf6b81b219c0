# rejoining-misdates-deletions

State: fixed. Rank 1. Harm: wrong answer.

If a second router was away before a rekey or its retirement, and joined again, a restore to that time had deleted files and reported success.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [A lapse](restore-misses-edits-after-a-rekey.md) began only with the new claim. But the first holder conceals earlier deletions too, of which that follower had not heard.

**Fix.** A lapse names the changes before it. For a follower that lacks any of those, it begins at the last change that it has.

**Cost.** Restores from all that time end with status 1.

**Tried and failed.** Nothing.

**Test.** `e2e.TestARestoreIsUnsureOfWhatASecondRouterMissedBeforeARekey`.
