# outrun-outlasts-mending

State: fixed. Rank 3. Harm: availability.

After an old disk, `status` still called the files older once just the later ones were back, and the follower took nothing. No release had this.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** An attempted fix replaced the lost time's floor, so the folder was never again compared with it.

**Fix.** [That attempt](doubtful-first-holder-raises-no-floor.md) was undone.

**Cost.** The bug that it mended is open again.

**Test.** There is no Go test, since the code is gone. The finder's script passes again.
