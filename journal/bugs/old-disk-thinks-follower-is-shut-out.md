# old-disk-thinks-follower-is-shut-out

State: open. Rank 2. Harm: wrong answer.

After a snapshot of the first router is put back, a second router that serves alone can give out older files. If you put back a snapshot of the first router's whole file system, and all its friends answer, but none has had a sealed page from after it, the router cannot tell. Pages leave every 10 to 20 seconds. It may then fail to tell a second router that is off of a change. If that one serves alone before the two have met, readers get files that you have since changed or deleted. Wait until `wick status` shows it in step.

**Found by.** An independent test of followers, by a model, with a directory that was copied back, a full disk, and a disk from before the invitation.

**Cause.** The first holder tells the mesh once for each absence of a follower, by a signpost. The snapshot says that it has done so, although the follower has caught up since.

**Fix, in part.** A router that knows its directory to be a copy trusts none of that. It now also learns so from [the marks in its friends' sealed pages](../sealed-copies.md#noticing-a-snapshot), which follow a change within 20 seconds.
Until every friend has answered since its start, it counts on the stored signpost for no later change. So a friend who is down no longer hides a snapshot. That costs one more signpost for each restart that is followed by a change, while a friend and a follower are both away.
A follower that loses its first holder within 20 s of catching up gives the notice that stands for an acknowledgement, so that a snapshot learns of it from the mesh. That is one more record in that case alone.
What is left is that both routers fail within those 20 s, and the follower no more than 8 s after the other. Or else no page left for longer, or the pages went only to friends that the snapshot does not know or that have lost them.

**Tried and failed.** To trust no disk would have each restart, with a change, show in the mesh while a follower is away. To wait for a friend before each meeting with a follower would show that friend the meetings.
To distrust the stored signpost at the first change after each start was built, and mended the test below. It was undone, since `holders.TestOneAbsenceTakesOneSignpost` then counted five signposts for one absence. Those tie records in the mesh to the owner's restarts. So this is no limit, but its price is in privacy.

A follower that was stopped within those 20 s, and had given no notice, was then made to wait for another holder or `wick confirm`. That too mended the test below, and failed 12 of the package's other 160. One is that a follower which was called in step serves alone after a restart. It was undone, since each such restart would take a site down, for the sake of a snapshot and two failures within seconds.

**An attempt to refute this.** The whole was first called a limit, since a snapshot has the bytes of a restart, so that only a claim after every start could catch it. A second model refuted that by the sealed copies. It found no way round the rest: the disk and all that reaches the router are then just as after a restart.

**Test.** `holders.TestAFollowerThatCaughtUpAfterASnapshotIsToldAgain` has no friends' pages, and is expected to fail. `e2e.TestAFirstHolderOnASnapshotTellsAFollowerAgainThatItHasMissedAChange` fails without the marks, and `holders.TestASnapshotThatOnlyAnAbsentFriendCouldShowLetsNoFollowerServeOldFiles` without the doubt. `holders.TestAFollowerThatOutlivesItsFirstHolderTellsASnapshotThatItHasCaughtUp` has the notice. `holders.TestAFollowerIsToldOfAChangeAfterALostTime` and `holders.TestAFollowerThatCaughtUpWhileTheDiskWasFullIsToldAgain` have the rest of the mended part.
