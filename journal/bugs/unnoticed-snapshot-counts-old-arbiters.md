# unnoticed-snapshot-counts-old-arbiters

State: open. Rank 2. Harm: wrong answer.

A first router on a snapshot that no friend gives away can publish an edit in a split while a second router serves the version before, if that one has named other arbiters since the snapshot.

**Found by.** Stories of [the model of second routers](../replica-model.md) that were aimed at [a neighbouring bug](confirmed-old-disk-counts-old-arbiters.md). The protocol's limits had the case, and the promises did not. It was not run with real routers.

**Cause.** The first holder [doubts its lists](old-disk-counts-old-arbiters.md) only if it knows that its disk was put back, and a new list waits for no sealed page that would show this.

**Tried.** The commit "replica: try counting former arbiters until a sealed page exposes a snapshot" had a follower count its former list until a friend of the first holder's has such a page, as it does [for an acknowledgement](old-disk-thinks-follower-is-shut-out.md).
That mended the test's story and that of seed 7,100,960. But a page takes at least 10 s, and without a friend that stores one it never comes. All that time, a split between the two lists leaves neither side serving.
`holders.TestNoSplitDuringAChangeOfArbitersYieldsTwoVersions` allows a second for that, and failed, as did `TestAnOldDisksArbitersYieldNoSecondVersion`. So it was removed.

**Not tried.** The wait could come before the change. The first holder would store that a list is about to change, wait for the page, and only then let the follower name it. A disk with that note would doubt its list, and an earlier one would be given away.
That delays each new list by 10 s or more. Either way leaves the time in which this friend is down. To doubt the lists until every friend has answered would hold up edits after each restart at night.

**Test.** `replica.TestAnUnnoticedSnapshotCountsAFollowersPresentArbiters`, which is expected to fail.
