# snapshot-outruns-a-followers-notice

State: fixed. Rank 3. Harm: wrong answer.

If a first router's snapshot was put back within seconds of a second router's return, it could publish an edit while that one served the version before, for a few seconds.

**Found by.** [The model of second routers](../replica-model.md), in seed 12,205,111. It was not run with real routers.

**Cause.** The snapshot lacks [the note that its signpost was handed over](handed-signpost-stops-nobody.md), and no sealed page gives it away yet. So only the follower's notice tells.
That leaves after 8 s of silence and must then spread, whereas the first holder counted on its signpost 8 s after its start.

**Fix.** With a signpost from before its start, a first holder counts no follower as silent for 13 s.

**Cost.** An edit in those seconds appears up to 5 s later, if a follower is away.

**Elsewhere.** [A notice that takes longer](snapshot-misses-a-held-up-notice.md) needed a further rule.

**Test.** `replica.TestASnapshotWaitsForTheNoticeOfAFollowerThatHasMergedItsSignpost` fails without the fix. Afterwards, 4,000 stories of returns and snapshots broke nothing.
