# offline-start-takes-newest-folder-down

State: fixed. Rank 2. Harm: availability.

If only a first holder's directory was put back, and it first started with no friend in reach, it served nothing after its next start. No release had this.

**Found by.** An independent test of the fixes to followers and rebuilds, by a model.

**Cause.** The first run stored the newer folder's tag without reading the floor. In the next, the folder [seemed to be as the old disk had it](old-first-holder-serves-below-the-floor.md).

**Fix.** A change that is seen before the floor has been read is stored as a doubt, until it has been.

**Test.** `holders.TestAStartOutsideTheMeshMakesNoNewerFolderLookOld`. The finder's script passed once with its trigger, and once without.
