# old-disk-remainders

State: fixed. Rank 2. Harm: wrong answer.

Beside a first router on an old disk, readers could get two versions if the arbiters were newer than that disk, or if a split kept the last signpost from it.

**Found by.** A review of the journal and the history, by a model, which found it in the entries on [former arbiters](old-disk-counts-old-arbiters.md), [an outrun second router](old-disk-frees-an-outrun-follower.md) and [two second routers](one-of-two-followers-goes-back.md) but on no list of bugs. Another model showed two of its three parts, with real folders in virtual time.

| Part | Cause | Fix |
| --- | --- | --- |
| Arbiters that are newer than the disk | A holder that had lost the follower's list asked all but one of the doors that it remembered. Two doors that it had never heard of were enough for the follower | If a notice says that the follower has left the list, or an old disk has none, nothing is published past that follower. The status says so |
| A signpost or notice that a split keeps from the disk | Its own signpost displaced the later one in half of the cases, and named files that a stopped follower had. That one then served them | It posts only once each follower's arbiters have agreed with what it has. If it has no list and several followers, it posts none |
| A late notice between two followers | It did not show. [Arbiters that answer](../arbiters-that-answer.md) had removed the wait | None |

**Tried and failed.** A disk with no list at first posted nothing at all. A follower then served on beside a corrected folder, and `holders.TestAFollowerIsToldOfAChangeToAFolderThatAnOldDiskLacks` failed.
It then asked all but one of its remembered doors before any signpost, which a large mesh never gives, and `e2e.TestAFirstHolderOnASnapshotTellsAFollowerAgainThatItHasMissedAChange` failed.
With no list and several followers, it next posted one that let nobody pass. `e2e.TestASiteOnAnOldDiskIsUpOnceAFollowerThatKeptUpIsBack` failed, since that stopped a follower which had kept up.
A signpost with a version just above the last, which every later one beats, was not built: anybody could have seen from it that a disk was put back.

**Cost.** On a disk from before the follower's present arbiters, new files wait for that follower or for `wick confirm`, also in a mesh that is whole. In a large mesh they did so already, since some doors are always off.

**Elsewhere.** If a member has had the follower leave arbiters that were out of reach, those lack the notice, and the old disk asks the doors that it remembers as before.

**Test.** `holders.TestArbitersThatAreNewerThanAnOldDiskYieldNoSecondVersion` and `holders.TestAnOldDiskThatLacksTheLastSignpostFreesNoFollower` failed before the fix. `replica.TestNoticesThatCrossYieldNoSecondVersionHoweverLateTheyAre` has the third part.
