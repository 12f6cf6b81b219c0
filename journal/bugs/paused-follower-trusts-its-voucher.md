# paused-follower-trusts-its-voucher

State: open. Rank 2. Harm: wrong answer.

A second router that has caught up from another second router, and whose machine is then paused with its clocks before it meets the first router, can serve an earlier page for some seconds when it resumes.

**Found by.** [The model of second routers](../replica-model.md), with seed 6492, in a search of 3,000 new stories. That story pauses the first router's machine too. It was not shown on real routers.

**Cause.** The first holder does not know that this follower has its signpost, and takes it to be stopped. The follower gives no notice of that while it has heard the other follower within 8 s, since [that one says when it hears the first holder](vouched-follower-lags-unknown-to-the-first.md).
After a pause the 8 s have not passed by its own clock, and its arbiters have no later record to tell it of.

**Tried.** A follower that has given no notice was made to stop at each new leg, until another vouches for it again. That mended the story. But a leg is also new when the first router was the follower's guard.
A site's only follower would then stop for good, if that router failed before it had acknowledged a signpost. That is far more common than this bug, so it was undone.

**Left to try.** A follower that is only vouched for could give its notice at once, and serve when its arbiters have that. Each such return would cost a notice and a signpost.

**Test.** `replica.TestAFollowerThatAnotherHasVouchedForShowsNothingOldAfterAPause`, which is expected to fail.
