# old-disk-frees-an-outrun-follower

State: fixed. Rank 2. Harm: wrong answer.

If one second router had published an edit while the first router was off, and the first returned on an old disk, another second router could serve the version before.

**Found by.** [The model of second routers](../replica-model.md), in 1 of 4,000 stories that were aimed at stalls and crashes. It was not run with real routers.

**Cause.** A notice stops the other followers only until the next signpost. A disk that was put back names its files in its first signpost, so that a follower with just those may go on. The stopped follower had just those.

**Fix.** A first holder that has yet to learn what its followers have names no files over a signpost that has such a notice.

**Elsewhere.** It already named none over a signpost that it lacks. One that a split keeps from the notice still names them, as it does when a split keeps a later signpost from it.

**Test.** `replica.TestAnOldDisksSignpostLetsNoFollowerPassThatAnotherHasOutrun`.
