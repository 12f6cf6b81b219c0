# audit-misses-news-that-crosses-a-split

State: fixed. Rank 3. Harm: checks.

The audit's check **served** blamed a second router that had rightly stopped, because a router had carried its first router's signpost across a split.

**Found by.** The plan `upgrade-followers` with seed 9, in which 43 of 2,065 readings waited for over 30 s. Routers were not starved then.

**How it showed.** The upgrade parted a first holder from its follower, which served alone. One router took 13 s to stop, since it was publishing changes of its own, and so stayed on the first holder's side for long enough to get the signpost.
It came back on the follower's side at 32.6 s, and the follower gave its last answer at that time. To go on would have given readers a version older than the other side had.

**Cause.** The check knew of only one way for a follower to learn that it is behind, which is to return from an absence.

**Fix.** It also excuses a follower beyond a split, if a router has come over that was with the first holder 6 s into the split, and the follower lacks an edit from before that router left.
That record then has no breach in 1,881 readings. Four other records lost 0 to 18 of about 2,000 cases, and kept all their breaches.

**Since then.** The plan no longer splits the mesh, so [the excuse has gone](audit-excuses.md).

**Test.** `check.TestARouterThatCrossesASplitExcusesNoFollower` shows that.
