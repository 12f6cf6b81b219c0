# new-page-with-old-time-is-not-copied

State: fixed. Rank 2. Harm: wrong answer.

If a rebuilt folder's only new page had kept an old time, as after `mv` or `cp -p`, the follower did not copy it, and said 404 for it. No release had this.

**Found by.** An independent test of the fixes to followers and rebuilds, by a model.

**Cause.** Such a folder may be an older backup, and the list for followers left out all that was found in it.

**Fix.** Files with further names are listed and copied, which takes nothing from a follower.

**Tried and failed.** Taking the old page for proof of a rebuild was not built, since a backup with a page that was later deleted would then [empty the follower](older-backup-empties-follower.md).

**Cost.** Mirrors still [wait for `wick confirm`](rebuild-with-shorter-page-is-refused.md).

**Test.** `folder.TestAFolderThatWasMadeAnewDropsFilesOnlyIfItHasWhatItNeverHad`. The finder's script passed once with its trigger, and once without.
