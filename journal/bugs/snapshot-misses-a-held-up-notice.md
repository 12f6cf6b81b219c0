# snapshot-misses-a-held-up-notice

State: open. Rank 3. Harm: wrong answer.

If a first router's snapshot is put back within about 10 seconds of a second router's return, and that one can then reach neither it nor a friend who stores its news, the two can serve different versions.

**Found by.** A story of [the model of second routers](../replica-model.md) that was written after [a neighbouring bug](snapshot-outruns-a-followers-notice.md). No random story has shown it, and it was not run with real routers.

**Cause.** The snapshot counts on a signpost that the follower has since merged. Until a sealed page gives the snapshot away, only the follower's notice says so. The follower has routes to its arbiters, and goes on serving while that notice is held up.

**Why it is not fixed.** It is no limit, since either design below removes it.

| Design | Its price |
| --- | --- |
| A follower takes no readers while that notice has been unsaved for 2 s | Not built. On a busy machine a notice can take that long, so a lone follower would refuse readers. It needs many runs of the audit's plan `followers` first |
| A first holder posts a new signpost for the first change after each start | It [was built and undone](old-disk-thinks-follower-is-shut-out.md), since it ties records in the mesh to the owner's restarts |

**Test.** `replica.TestASnapshotPublishesNothingPastAFollowerWhoseNoticeIsHeldUp`, which is expected to fail.
