# unnoticed-snapshot-counts-old-arbiters

State: open. Rank 2. Harm: wrong answer.

A first router on a snapshot can publish an edit in a split while a second router serves the version before, if that one has named other arbiters since, and no friend within reach has heard from the first router since.

**Found by.** Stories of [the model of second routers](../replica-model.md) that were aimed at [a neighbouring bug](confirmed-old-disk-counts-old-arbiters.md). The protocol's limits had the case, and the promises did not. It was not run with real routers.

**Cause.** The first holder [doubts its lists](old-disk-counts-old-arbiters.md) only if it knows that its disk was put back. Only a friend's sealed page shows that, and a new list used to wait for none.

**Tried.** The commit "replica: try counting former arbiters until a sealed page exposes a snapshot" had a follower count its former list until a friend of the first holder's has such a page, as it does [for an acknowledgement](old-disk-thinks-follower-is-shut-out.md).
That mended the test's story and that of seed 7,100,960. But a page takes at least 10 s, and without a friend that stores one it never comes. All that time, a split between the two lists leaves neither side serving.
`holders.TestNoSplitDuringAChangeOfArbitersYieldsTwoVersions` allows a second for that, and failed, as did `TestAnOldDisksArbitersYieldNoSecondVersion`. So it was removed.

The commit "replica: try waiting for a sealed page before every change of arbiters" put the wait before the change. The same two tests failed, and no other of that package's.
Both have a follower lose its whole list, and want one side to serve 1 s and 5 s later.

**Mended part.** That wait is kept for each change but those: a follower that has no list, or has lost most of it, names another at once.
Otherwise it says which list it wants, the first holder stores that as the next one, and the follower names it once a friend has a later page. So each disk has the new list, or is given away.
A first holder that has not met the follower since its start needs most of both lists. The follower counts only the old one meanwhile, so no split leaves both sides waiting for the page, unless the first holder restarts.

**Cost.** A list follows the mesh 10 s later, or 320 s on a costly line. If no friend stores pages, it changes only when most of it is gone.

**What is left, and what it would cost.** Neither price was thought worth paying, so this is no limit.

| Case | Why the first holder cannot tell | The price of removing it |
| --- | --- | --- |
| Each friend with a later page is off or beyond the split, and some other is up | A restart at night leaves the same disk and the same packets | After each restart, edits wait until the follower, every friend or nearly every door is back. Or else lists change only while every friend is up |
| The follower had no list or had lost most of it, and the first holder stops or is cut off before its next page leaves, 2 to 4 s later | No other disk on its side has anything of the change | A time in which a split leaves neither side serving, which the two tests forbid |

That time cannot be avoided. Until a page has left, an earlier disk passes for the present one and counts the old list, so the follower must count it too.
And the disk at the moment when the follower drops that list has no later page to give it away, so it must count the new one. Between the two, a first holder that restarts with only the old list in reach may not serve, nor may a follower with only the new.

A record in the mesh for each change would need no friend. It was not built: a notice stays in every directory for good, and one record with rising versions would show when both holders are up.

**Test.** `replica.TestAnUnnoticedSnapshotCountsAFollowersPresentArbiters` fails without the wait, and `replica.TestTheModelFindsEachPlantedBug` shows that the next list must be counted.
`replica.TestASnapshotThatNoFriendGivesAwayCountsAFollowersPresentArbiters` has the first case that is left, and is expected to fail.
