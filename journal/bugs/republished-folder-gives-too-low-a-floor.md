# republished-folder-gives-too-low-a-floor

State: fixed. Rank 2. Harm: wrong answer.

A further folder that an old disk knew nothing of was published again, and counted from zero. Its floor was below the number of a follower that was off, which then served deleted files alone.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** Only folders that `editions.json` already had were marked as put back.

**Fix.** A block remembers that its directory was put back, and each further folder that has no number starts with that doubt.

**Cost.** On such a directory, any new folder leaps if a follower does not ask for it within 10 s. A follower with the very same files [may leave readers waiting](restored-directory-shuts-out-a-whole-follower.md).

**Test.** `holders.TestAFollowerIsToldOfAChangeToAFolderThatAnOldDiskLacks`. The finder's script passed with its trigger, and without.
