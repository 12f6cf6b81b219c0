# unnoticed-snapshot-counts-old-arbiters

State: open. Rank 2. Harm: wrong answer.

A first router on a snapshot that no friend gives away can publish an edit in a split while a second router serves the version before, if that one has named other arbiters since the snapshot.

**Found by.** Stories of [the model of second routers](../replica-model.md) that were aimed at [a neighbouring bug](confirmed-old-disk-counts-old-arbiters.md). The protocol's limits had the case, and the promises did not. It was not run with real routers.

**Cause.** The first holder [doubts its lists](old-disk-counts-old-arbiters.md) only if it knows that its disk was put back, and a new list waits for no sealed page that would show this.

**Not tried.** A follower could count its former list until a friend of the first holder's has such a page, as it does [for an acknowledgement](old-disk-thinks-follower-is-shut-out.md).
That leaves the time in which this friend is down. To doubt the lists until every friend has answered would hold up edits after each restart at night.

**Test.** `replica.TestAnUnnoticedSnapshotCountsAFollowersPresentArbiters`, which is expected to fail.
