# confirmed-old-disk-counts-old-arbiters

State: open. Rank 2. Harm: wrong answer.

With two second routers, a first router whose disk had been put back can publish an edit in a split while one of them serves the version before, if that one has named other arbiters since the backup.

**Found by.** [The model of second routers](../replica-model.md).

**Cause.** [It doubts its lists of arbiters](old-disk-counts-old-arbiters.md) only until one follower has vouched for its edition. The other may have named new ones too.

**Tried and failed.** Each list was doubted until its own follower had been heard. That mends the story, but `e2e.TestASiteOnAnOldDiskIsUpOnceAFollowerThatKeptUpIsBack` then failed in its one run: routes to all doors but one are seldom there while a router is off.

**Not tried.** The first holder could take the lists from the follower that confirms it.

**Test.** `replica.TestAnOldDiskThatOneFollowerHasConfirmedCountsTheOthersPresentArbiters`, which is expected to fail.
