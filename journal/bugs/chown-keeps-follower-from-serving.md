# chown-keeps-follower-from-serving

State: fixed. Rank 2. Harm: availability.

After `chown` or `chmod` of its directory, a follower did not serve alone. No release had this.

**Found by.** An independent test of [the fix for old disks](follower-on-old-disk-serves-old-files.md), by a model.

**Cause.** A directory passed for a copy whenever the change time of `state.json` differed from the stored one.

**Fix.** For a follower, the file must also have been made or written since. Only Linux tells when a file was made, and not on every disk, so elsewhere the follower still waits.

**Cost.** A backup that is written over the files in place, with their times, is not noticed.

**Test.** `e2e.TestAFollowerOnAnOldDiskDoesNotServeAlone` shows that a copy is still noticed. `home.TestADirectoryWhoseModeHasChangedIsNoCopy` fails without the fix.
