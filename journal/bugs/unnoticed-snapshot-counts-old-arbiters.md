# unnoticed-snapshot-counts-old-arbiters

State: fixed. Rank 2. Harm: wrong answer.

A first router on a snapshot could publish an edit in a split while a second router served the version before, if that one had named other arbiters since, and no friend within reach had heard from the first router since.

**Found by.** Stories of [the model of second routers](../replica-model.md) that were aimed at [a neighbouring bug](confirmed-old-disk-counts-old-arbiters.md). It was not run with real routers.

**Cause.** The first holder [doubted its lists](old-disk-counts-old-arbiters.md) only if it knew that its disk was put back, and only a friend's sealed page showed that.

**Fix.** A follower that leaves a list gives a notice for it, and goes on counting that list until it has had routes to most of it for 3 s since the notice was saved.
Whoever has routes to most of the old list then has the notice too, and doubts its list as an old disk does. That needs no friend, and has replaced the wait for a sealed page.
Arbiters that are out of reach would get no notice, so a follower leaves those only after `wick confirm` on either router.

**Cost.** If most of a list goes for good at once, the follower cannot serve alone until a member confirms. Its status asks for that after a day, or as soon as it is alone.
For about 4 s of each change, a split between the two lists leaves neither side serving. Every directory keeps each notice for good, so a list now stays while most of it has lasted for 12 hours, with one door to spare.
The table has the product's census over five weeks of [the scene of nights](../arbiters.md#figures), and five seeds that the rule was not chosen on. Each range is over three cases: either holder is a laptop, or neither. The first week is left out.

| Routers | Changes in a week, before | Now | Nights that the arbiters are within reach, before | With steady lists | And no lost list is left, as now |
| --- | --- | --- | --- | --- | --- |
| 5 | 2.7–18.6 | 2.6–18.6 | 83.9–96.6% | The same | The same |
| 9 | 2.3–10.1 | 2.0–10.1 | 97.4–100% | The same | 97.4–99.4% |
| 18 | 2.0–6.5 | 1.1–4.7 | 98.7–100% | 99.0–100% | The same |
| 36 | 5.0–11.4 | 0.1–0.8 | 99.7–100% | The same | The same |
| 150 | 10.2–24.0 | 0.1–0.2 | 100% | The same | The same |

The first week has up to 21 changes. Its nights differ by at most 0.2 points, but for a laptop among 9 routers, whose share fell from 87.9 to 84.5%.

| Tried and failed | Why |
| --- | --- |
| Count the former list until a friend has a later page. The commit "replica: try counting former arbiters until a sealed page exposes a snapshot" has it | A page takes at least 10 s, and without a friend that stores one it never comes. `holders.TestNoSplitDuringAChangeOfArbitersYieldsTwoVersions` and `TestAnOldDisksArbitersYieldNoSecondVersion` failed |
| Change a list only once a friend has such a page. The commit "replica: try waiting for a sealed page before every change of arbiters" has it | The same two tests failed. It was kept for a while for lists that are within reach, and left the case in which that one friend is off |
| Wait for every friend's page | Not built. One friend who has left for good would freeze the list, and keep a new follower from ever having one |
| After each restart, let edits wait for the follower, every friend or nearly every door | Not built. A laptop restarts daily, and its edited pages would be down until the follower is back |
| One record with rising versions in place of the notices | Not built. It would not grow, but would list times at which both holders are up |
| Leave a lost list at once, with a notice. The commit "replica: give a notice for each list of arbiters that a follower leaves, so that no snapshot counts it" has it | One of 4,000 aimed stories started a snapshot among the lost arbiters, and gave two versions. The same stories now break nothing. A review refused that as a limit |
| Leave a lost list after a day | Not built. The same split, a day longer, gives the same two versions |
| Change a list only when a third of it would be replaced | It still changed 1.3 to 5.7 times a week among 36 and 150 routers |

**Elsewhere.** A follower gives no notice for its first list. A disk from before that is [one that passes for a restart](old-disk-in-a-split-passes-for-a-restart.md).

**Test.** `holders.TestASnapshotsArbitersYieldNoSecondVersion` and `replica.TestASnapshotThatNoFriendGivesAwayCountsAFollowersPresentArbiters` fail without the notice.
`replica.TestAFollowerKeepsArbitersThatASplitHasTakenUntilTheyHaveItsNotice` fails without the 3 s, and `census.TestArbitersSeldomChangeInAMeshWithSteadyRouters` without the rule for steady lists.
`replica.TestAFollowerLeavesNoArbitersThatAreOutOfReach` has the lost list, and `holders.TestArbitersThatHaveGoneForGoodAreReplacedOnceEitherMemberConfirms` the way out. The two tests of the first attempts now confirm first, and assert the same.
