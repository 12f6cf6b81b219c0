# outrun-blocks-rescue-from-follower

State: fixed. Rank 2. Harm: wrong answer.

After an old disk, the mirror that `status` advised copied the old folder onto itself, and said "up to date". No release had this.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** An attempted fix had a first holder in doubt go on counting. It then no longer left visitors to a follower with later files.

**Fix.** [That attempt](doubtful-first-holder-raises-no-floor.md) was undone.

**Cost.** The bug that it mended is open again.

**Test.** There is no Go test, since the code is gone. The finder's script passes again.
