# restarted-first-holder-publishes-too-soon

State: fixed. Rank 2. Harm: wrong answer.

If a second router was split off just as the first router restarted, the first could publish an edit up to two seconds before that one stopped serving the version before.

**Found by.** [The model of second routers](../replica-model.md), in 1 of 1,500 stories with three followers. It was not run with real routers.

**Cause.** A follower needs no arbiters for 8 s after its last answered ping, and a first holder counts it as away 6 s after its start. A signpost's 3 s to spread usually come on top. Here another follower's notice had the signpost posted at once.

**Fix.** A first holder counts no arbiters in its first 8 s.

**Cost.** An edit that a start finds unpublished can appear up to 5 s later, if a follower lacks it and its signpost is already out.

**Test.** `replica.TestAFirstHolderThatHasJustStartedPublishesNothingPastAFollowerThatStillHearsItsLastRun`.
The fix also hides the planted [handed signpost](handed-signpost-stops-nobody.md) in its old story, so that story now holds up the follower's notice too.
