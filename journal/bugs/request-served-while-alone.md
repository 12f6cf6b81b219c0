# request-served-while-alone

State: fixed. Rank 1. Harm: wrong answer.

A request that had waited for a holder's disk reached its program although the holder had lost its last friend meanwhile.

**Found by.** The project's own audit, once, while a disk stalled.

**How it showed.** It was shown again on release 0.3.1 by freezing the disk with `early.json`, letting one hello in, and cutting the line. The request arrived when the disk thawed, 8 s later. That needs the cut to fall between the hello and the reader's answer. It showed in all three runs in which the request was seen to wait. In three runs the request went through before the cut, and three of an earlier draft showed nothing.

**Cause.** A visitor with early data waits until a mark is on the disk. Nothing checked afterwards that the router was still in touch.

**Fix.** That wait also lasts until the router has caught up.

**Tried and failed.** Nothing.

**Elsewhere.** Streams that are already being served lose their flows when a catch-up begins.

**Cost.** None.

**Test.** `daemon.TestAVisitorWhoWaitedIsNotServedByARouterThatIsOutOfTouch`, which fails without the check. With the fix, no request arrived in any of the five runs in which one was accepted and the disk was frozen. With a disk that works, it arrived at once in both runs. In seven more runs of a draft the hello never came.
