# slow-walk-delays-the-floor

State: fixed. Rank 2. Harm: wrong answer.

After its disk had once been slow to answer, a first holder told the mesh of no change for minutes, and a follower that returned alone served a deleted file.

**Found by.** An independent test of followers, by a model.

**How it showed.** A share stalled for 8 s. A change that was made after that was unknown to the mesh a minute later.

**Cause.** With no follower there, the folder was looked through again only after twenty times as long as the last look had taken.

**Fix.** While a change would have to raise the floor, it is looked through 4 s after the last look ended.

**Cost.** For as long as every follower is away and nothing has changed, a folder that takes a second to look through costs a fifth of a core, and no longer a twentieth.

**Test.** `holders.TestOneSlowWalkHidesNoChangeFromTheMesh`. The finder's script passed once with its trigger, and once without.
