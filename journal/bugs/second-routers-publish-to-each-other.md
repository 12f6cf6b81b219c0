# second-routers-publish-to-each-other

State: fixed. Rank 1. Harm: wrong answer.

With two second routers and no fault, a reader could get a new version from one, and then the version before from the other, which was still copying.

**Found by.** An independent check of readers' requests, by a model.

**Cause.** The first holder tells a follower which changes wait for nobody else. The slow one passed that on to the other, which took it for published.

**Fix.** A follower passes on only the changes that it has stored, and from before which it shows nothing.

**Cost.** A reader of a new version waits for the slowest follower, for up to 9 s, as was always meant.

**Test.** `holders.TestAFollowerThatStillCopiesPublishesNothingToAnother`. It fails only if followers also keep [an earlier version that another has replaced](reader-goes-back-for-seconds.md), since that fix covers the same case when lines are equally quick.
