# snapshot-misses-a-held-up-notice

State: fixed. Rank 3. Harm: wrong answer.

If a first router's snapshot was put back within about 10 seconds of a second router's return, and that one's news was then held up or cut off, the two could serve different versions.

**Found by.** Stories of [the model of second routers](../replica-model.md) that were written after [a neighbouring bug](snapshot-outruns-a-followers-notice.md). No random story has shown it, and it was not run with real routers.

**Cause.** The snapshot counts on a signpost that the follower has since merged. Until a sealed page gives the snapshot away, only the follower's notice says so. The follower went on serving while no friend had stored that notice, and again after a split that had kept it from the first holder.

**Fix.** If that notice is not saved within 2 s, or the arbiters are out of reach in the 3 s after that, the follower serves only once it has met another holder.

**Cost.** A second router that has just caught up, loses its first router and has such trouble within the next 14 s leaves the site down until another holder is back, or its member runs `wick confirm`.

**Tried and failed.** The follower first only paused while the notice was unsaved. It then served the old file as soon as the notice got through, in 6 of 9 stories.
To post a new signpost for the first change after each start [was built and undone](old-disk-thinks-follower-is-shut-out.md), since it ties records in the mesh to the owner's restarts.

**Test.** `replica.TestASnapshotPublishesNothingPastAFollowerWhoseNoticeIsHeldUp` fails without the fix.
