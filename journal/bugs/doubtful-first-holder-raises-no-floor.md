# doubtful-first-holder-raises-no-floor

State: fixed. Rank 2. Harm: wrong answer.

Only the first holder's directory was put back, and the mesh had a floor from the lost time. It served each later change, but told the mesh of none, so a follower that was off served deleted files alone.

**Found by.** An independent test of the fixes to floors, by a model.

**Cause.** A first holder that is [in doubt](floor-takes-newest-folder-for-old.md) serves its files, but took no number and raised no floor, like one that is surely set back.

**Fix.** Once a follower that may be above the lost floor has been away for 10 s, it leaps and raises floors, as it does where the lost time had no floor. It remembers the lost floor. So `status` still warns, a follower with lost files keeps them, and one that the lost time had shut out stays so.

**Cost.** A follower with the same or later files [leaves readers waiting](restored-directory-shuts-out-a-whole-follower.md) until it has met the first holder. `status` still says that the files are older, where it cannot know.

**Test.** `holders.TestAFirstHolderThatServesInDoubtRaisesTheFloor`. The finder's script passed with its trigger, and without.
