# old-disk-thinks-follower-is-shut-out

State: fixed. Rank 2. Harm: wrong answer.

After a snapshot of the first router was put back, a second router that served alone could give out older files. That took a snapshot which no friend's sealed page showed yet, and both routers failing within 20 seconds of the second's catching up.

**Found by.** An independent test of followers, by a model, with a directory that was copied back, a full disk, and a disk from before the invitation.

**Cause.** The first holder tells the mesh once for each absence of a follower, by a signpost. The snapshot says that it has done so, although the follower has caught up since.

**Fix.** A router that knows its directory to be a copy trusts none of that. It now also learns so from [the marks in its friends' sealed pages](../sealed-copies.md#noticing-a-snapshot).
Until every friend has answered since its start, it counts on the stored signpost for no later change. So a friend who is down no longer hides a snapshot. That costs one more signpost for each restart that is followed by a change, while a friend and a follower are both away.
A follower that has been away may rely on its acknowledgement only once a friend has stored such a page. That must be a friend from the time of the signpost, whom every snapshot with that signpost asks.
Until then the follower is not called in step. It serves, gives the notice that stands for an acknowledgement if it loses its first holder, and does not serve alone after a restart. This has replaced a timer of 20 s.
A follower that is there and keeps up when a signpost is prepared counts as having acknowledged it from the first, so it needs no page. Without that, three tests lost a follower that had stopped seconds after a signpost for another.

**Elsewhere.** A friend that loses its pages, or that the snapshot no longer reaches because it has been removed, shows nothing.

**Cost.** After an absence with changes, "in step" comes [10 s later](receipt-times-a-followers-step.md), or up to five minutes and 20 s on a costly line. While all friends from the time of the signpost are off, it does not come.

**Tried and failed.** To trust no disk would have each restart, with a change, show in the mesh while a follower is away. To wait for a friend before each meeting with a follower would show that friend the meetings.
To distrust the stored signpost at the first change after each start was built, and mended the test below. It was undone, since `holders.TestOneAbsenceTakesOneSignpost` then counted five signposts for one absence. Those tie records in the mesh to the owner's restarts.

A follower that was stopped within those 20 s, and had given no notice, was then made to wait for another holder or `wick confirm`. That too mended the test below, and failed 12 of the package's other 160. One is that a follower which was called in step serves alone after a restart. It was undone, since each such restart would take a site down, for the sake of a snapshot and two failures within seconds.

**An attempt to refute this.** The whole was first called a limit, since a snapshot has the bytes of a restart. A second model refuted that by the sealed copies, and the rest fell once pages had [receipts](../saved-at-a-friend.md).

**Test.** `holders.TestAFollowerThatCaughtUpAfterASnapshotIsToldAgain` has no friends' pages, and fails without the wait for one. `e2e.TestAFirstHolderOnASnapshotTellsAFollowerAgainThatItHasMissedAChange` kills both routers as soon as they are in step. It fails without the marks, and `holders.TestASnapshotThatOnlyAnAbsentFriendCouldShowLetsNoFollowerServeOldFiles` without the doubt. `holders.TestAFollowerThatOutlivesItsFirstHolderTellsASnapshotThatItHasCaughtUp` has the notice. `holders.TestAFollowerIsToldOfAChangeAfterALostTime` and `holders.TestAFollowerThatCaughtUpWhileTheDiskWasFullIsToldAgain` have the rest of the mended part.
