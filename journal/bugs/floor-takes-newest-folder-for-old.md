# floor-takes-newest-folder-for-old

State: fixed. Rank 2. Harm: availability.

After only its router's directory was put back, a first holder could call its newest files old, and its follower then never stepped in. No release had this.

**Found by.** An independent test of [floors](../floors.md), by a model.

**Cause.** A floor shows only the first change that a follower has missed. A folder that had changed again matched nothing, and counted as set back for good.

**Fix.** If the folder is not as the old directory knew it, that verdict is only a doubt. It ends once every follower has asked and none has files of the lost time. Until then, a follower with the first holder's files may serve them.

**Cost.** While a follower stays away, `status` goes on saying that the files are older, and `wick confirm` ends that.

**Test.** `holders.TestAnOldDirectoryBesideNewerFilesServesThoseAndAsksAboutTheRest`, and the finder's script, which passed once with its trigger and once without.
