# doubtful-first-holder-raises-no-floor

State: fixed. Rank 2. Harm: wrong answer.

After you put back the first router's directory, `wick status` may ask for `wick confirm` while that router goes on serving. Until you run it, a second router that is off hears of no change, and can later serve deleted files alone.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** A first holder that is [in doubt](floor-takes-newest-folder-for-old.md) serves its files, but takes no number and raises no floor, like one that is surely set back.

**Tried and failed.** Once a follower had been away for 10 s, it leapt and raised floors, and remembered the lost floor so that `status` still warned. The finder's script then passed. But that ranked files which may be old above the lost ones, and a further test found four new bugs in ten minutes:
a follower [set a mirror back](leap-lets-follower-set-mirror-back.md), [old files were served beside later ones](leap-puts-old-files-before-later-ones.md), [the rescue by a mirror copied nothing](outrun-blocks-rescue-from-follower.md), and [the warning outlasted the repair](outrun-outlasts-mending.md). So it was undone. Only the member knows which files count.

**Fix.** It went with [the new exchange](../holders-that-meet.md). A signpost ranks nothing. A first holder that is behind, and serves a new file, posts another signpost. Its edition then awaits the one that held it back, so it stays behind until a follower brings that or its member confirms.

**Test.** `holders.TestAFirstHolderThatServesAfterARestorePostsForTheNextChange`.
