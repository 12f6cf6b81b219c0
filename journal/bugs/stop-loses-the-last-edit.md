# stop-loses-the-last-edit

State: fixed. Rank 1. Harm: wrong answer.

If you changed or deleted a file and then stopped your router, a second router could serve the version before until yours was back.

**Found by.** It is a part of [follower-alone-serves-old-files](follower-alone-serves-old-files.md), which a fault script showed with a stop that came 1.2 s before the signpost was due.

**Cause.** A router stopped at once, whatever it had yet to scan or publish.

**Fix.** A first holder with followers that is told to stop scans its folders, and goes on running until those changes are [published](../publishing-a-change.md). It brings no signpost forward. One that is out of touch, dark or behind can publish nothing, and does not wait.

**Cost.** Such a stop takes one scan longer, and up to 20 s in all. It took 8.6 to 9.7 s in 14 runs in virtual time in which the only follower had just failed.
That follower then leaves readers waiting, where it served the earlier files. A replaced file that takes over 9 s to copy [gives 503](follower-refuses-page-as-first-returns.md).

**Test.** `e2e.TestARouterPublishesItsLastEditBeforeItStops`.
