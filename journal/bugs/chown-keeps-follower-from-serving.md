# chown-keeps-follower-from-serving

State: open. Rank 2. Harm: availability.

After `chown` or `chmod` of its directory, a second router takes that for a backup that was put back. If it then starts while the first holder is off, it serves nothing until that returns or you run `wick confirm`. This is new in 0.4.0.

**Found by.** An independent test of the fixes to followers, by a model.

**How it showed.** After `chown -R` to the same owner, as containers do at each start, a lone follower served no page of an unchanged site.

**Cause.** [A follower on an old disk waits](follower-on-old-disk-serves-old-files.md), and knows such a disk by the time of the last change to `state.json`. A new owner or mode moves that time too.

**Tried and failed.** Also asking when the file was made and written mended this, but then [a backup that was copied over the directory](backup-copied-over-serves-old-files.md) went unnoticed. That trades a wait for a wrong answer, so it was undone.

**Test.** `home.TestADirectoryWhoseModeHasChangedIsNoCopy`, which is expected to fail.
