# leap-puts-old-files-before-later-ones

State: fixed. Rank 2. Harm: wrong answer.

After an old disk with one new file, a follower served deleted files although another with the later ones was up. No release had this cause.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** An attempted fix had a first holder in doubt raise the floor for its own files. The follower that copied those was then above the one with the later files.

**Fix.** [That attempt](doubtful-first-holder-raises-no-floor.md) was undone.

**Cost.** The bug that it mended is open again.

**Test.** There is no Go test, since the code is gone. The finder's script passes again.
