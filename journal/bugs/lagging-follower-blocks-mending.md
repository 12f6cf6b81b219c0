# lagging-follower-blocks-mending

State: open. Rank 3. Harm: availability.

If a second router missed a change before the published folder was lost, and you have put a backup in its place, `wick mirror` into that folder fails with "the holder that answers is catching up". The second router keeps its files. Copy them to a new folder first, then from there over the backup, and only then run `wick confirm` on the first router.

**Found by.** An independent test of the fixes to mirrors into a published folder, by a model.

**How it showed.** The mirror gave up after 155 s and had fetched nothing. `wick confirm` on the follower changed nothing. With the folder still missing, that command does help.

**Cause.** The first holder's list goes on naming a version that nobody has any more. The follower so lags for good, and a lagging copy gives mirrors no list.

**What is left.** No fix was built. The follower would have to list what it knows to be out of date, for a mending alone, and it cannot tell that from any other mirror, which it must not set back.

**Test.** `mirror.TestAFollowerThatHasMissedALostFileListsTheRest`, which is expected to fail.
