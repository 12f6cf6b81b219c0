# disk-from-0.2-serves-later-held-back-file

State: open. Rank 3. Harm: exposure.

If you put back a directory from a release before 0.3, it serves every file that its folders have at that start, also those that were added since and held back. Move such files out first, or end that with `wick allow --undo FOLDER`.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A page that named its author was added after the upgrade, and held back. With the copy from before the upgrade it was served, and `wick status` listed it as served before.

**Cause.** Such a state inherits all that the folder has when this release first starts on it. A file that is only left held back gives the mesh no notice.

**Fix.** None.

**Tried and failed.** Two ways were ruled out by reading, and neither was built. The time of the old router's last write is no bound: it may have served new files for months without writing, and a copy may have new times. A notice at each upgrade would make an old disk hold back the rightly inherited files too, and would show the mesh how many folders were upgraded at one moment.

**Elsewhere.** A file that was held back with `wick allow --undo` [stays so](old-disk-inherits-withdrawn-file.md).

**Test.** `home.TestADiskFromBeforeFilesWereHeldBackInheritsNoLaterFile` is expected to fail.
