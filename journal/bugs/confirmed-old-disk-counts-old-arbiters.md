# confirmed-old-disk-counts-old-arbiters

State: fixed. Rank 2. Harm: wrong answer.

With two second routers, a first router whose disk had been put back could publish an edit in a split while one of them served the version before, if that one had named other arbiters since the backup.

**Found by.** [The model of second routers](../replica-model.md).

**Cause.** [It doubts its lists of arbiters](old-disk-counts-old-arbiters.md) only until one follower has vouched for its edition. The other may have named new ones too.

**Fix.** Each list has a serial number, and every holder keeps the later of two. So the first holder gets its lists back from the follower that confirms it.
That follower may have been away when the other named new arbiters. The other therefore also counts its former list, until every other follower has stored the new one or is stopped by a signpost.

**Cost.** [A notice](unnoticed-snapshot-counts-old-arbiters.md) has since ended that wait, but for a first list and one that a member has overruled. For those, while one follower is away and nothing is edited, another names at most one new list, and serves alone only with most of both lists.

**Tried and failed.** Each list was doubted until its own follower had been heard. That mends the story, but `e2e.TestASiteOnAnOldDiskIsUpOnceAFollowerThatKeptUpIsBack` then failed in its one run: routes to all doors but one are seldom there while a router is off.

To take the lists from the confirming follower, with no former list, mends the first story too. It failed 3 of the first 4 stories that were aimed at it.

**Elsewhere.** [A snapshot that nobody notices](unnoticed-snapshot-counts-old-arbiters.md) needs no follower to confirm it.

**Test.** `replica.TestTheModelFindsEachPlantedBug` has the first story. `replica.TestAFollowerCountsItsFormerArbitersWhileAnotherCouldGiveThemToAnOldDisk` fails without the former list.
