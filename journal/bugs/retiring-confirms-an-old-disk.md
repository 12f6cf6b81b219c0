# retiring-confirms-an-old-disk

State: fixed. Rank 1. Harm: wrong answer.

A first router on an old disk served its old files once its member had retired the second router that it was waiting for.

**Found by.** An independent test of [the wait for a follower](old-first-holder-serves-after-20s.md), by a model.

**Cause.** With no follower left, it had met all of them.

**Fix.** The wait then lasts until `wick confirm`, also across restarts.

**Cost.** One more command after such a retirement.

**Test.** `holders.TestRetiringItsFollowerDoesNotConfirmAnOldDisk`.
