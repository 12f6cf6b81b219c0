# confirmed-follower-gets-no-floor

State: fixed. Rank 3. Harm: wrong answer.

After `wick confirm`, a follower that was alone also served files that were withdrawn later, until it had met the first holder.

**Found by.** An independent test of followers, by a model.

**How it showed.** The two holders were up in turns, and a file was served a minute after it had been deleted.

**Cause.** The first holder raises [the floor](../floors.md) once for each absence, and could not know that the follower serves below it.

**Fix.** The follower puts the floor that it waives in the mesh, and the first holder then raises it for the next change.

**Tried and failed.** Raising it after each start of the first holder was weighed and not built. It would show that router's starts in the mesh for as long as a follower stays away.

**Cost.** One more record for such a folder, and two claims for each `confirm`. The changes that the follower had missed since the floor was raised count as new, so it may need a second `confirm` after the first holder's next turn.

**Test.** `holders.TestConfirmingAFollowerCoversNoLaterChange`. The finder's script passed once with its trigger, and once without.
