# restored-directory-shuts-out-a-whole-follower

State: fixed. Rank 3. Harm: availability.

If you put back the first router's directory, and it then runs without meeting the second router, that one will not serve alone, even if it has the very same files. Readers wait until the two have met, or you run `wick confirm` on the second. This was new in 0.4.0.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** The first holder cannot know which files the follower has, and so [raises the floor above all that it may have lost](old-disk-gives-too-low-a-floor.md). The follower goes by the number alone.

**Tried and failed.** Nothing was built. A follower could pass a floor that is signed over its own tag, but the first holder raises only one floor for each absence, so it would then miss the next change. That takes a second kind of floor. There is [one for a follower that is known to have the files](leap-shuts-out-follower-in-step.md). Giving it for any that may have them would cost a leap and two claims at each start with a changed folder, for as long as one follower is away. The fix that brought this stays, as the bug that it mended served deleted files.

**Fix.** It went with [the new exchange](../holders-that-meet.md). Nothing leaps. The first signpost from a directory that is known to be a copy names its lists, and a follower with those passes it. After a snapshot that is not noticed, the follower still waits until the two have met.

**Test.** `holders.TestARestoredDirectoryShutsOutNoFollowerWithTheSameFiles`, with a directory that is known to be a copy, and with a snapshot.
