# chown-keeps-follower-from-serving

State: fixed. Rank 2. Harm: availability.

After `chown` or `chmod` of its directory, a second router took that for a backup that was put back, and served nothing while the first holder was off. No release had this.

**Found by.** An independent test of the fixes to followers, by a model.

**How it showed.** After `chown -R` to the same owner, as containers do at each start, a lone follower served no page of an unchanged site.

**Cause.** [A follower on an old disk waits](follower-on-old-disk-serves-old-files.md), and knew such a disk only by the time of the last change to `state.json`. A new owner or mode moves that time too.

**Fix.** Each write of `editions.json` makes a new file, and the router notes its inode and time of birth beside it. A new owner changes neither. A backup brings back the note of an earlier file, unless the follower has got nothing since. It now waits only if that note fails too.

**Tried and failed.** Asking when `state.json` was made let [a backup that was copied over the directory](backup-copied-over-serves-old-files.md) pass, since copying an edit does not write that file.

**Cost.** One more small write for each edition. Where the system tells no time of birth, which is everywhere but on Linux, a new owner still makes a lone follower wait.

**Test.** `editionstore.TestEditionsTellABackupFromANewMode`, and the end of `e2e.TestAFollowerOnAnOldDiskDoesNotServeAlone`. The finder's script passed once with its trigger, and once without.
