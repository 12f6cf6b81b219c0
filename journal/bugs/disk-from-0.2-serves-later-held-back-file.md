# disk-from-0.2-serves-later-held-back-file

State: fixed. Rank 3. Harm: exposure.

A directory from a release before 0.3 that was put back served every file that its folders had at that start, also those that were added since and held back.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A page that named its author was added after the upgrade, and held back. With the copy from before the upgrade it was served, and `wick status` listed it as served before.

**Cause.** Such a state inherits all that the folder has when this release first starts on it. A file that is only left held back gives the mesh no notice.

**Fix.** Nothing is inherited any more. Such a state holds those files back like any other, `wick status` names them, and `wick allow` serves them again. What releases 0.3.0 to 0.4.0 have recorded as inherited is still served.

**Tried and failed.** Two ways were ruled out by reading, and neither was built. The time of the old router's last write is no bound: it may have served new files for months without writing, and a copy may have new times. A notice at each upgrade would make an old disk hold back the rightly inherited files too, and would show the mesh how many folders were upgraded at one moment.

**Elsewhere.** A direct upgrade from 0.2 pays for this, since it looks like such a disk.

**Test.** `daemon.TestADiskFromBeforeFilesWereHeldBackServesNoneThatNamesItsAuthor` fails without the fix.
