# old-disk-republishes-held-back-file

State: fixed. Rank 2. Harm: exposure.

A disk that was copied while a folder was unpublished served a file that had been held back again since, once you published the folder.

**Found by.** An independent test of the fixes for old disks, by a model.

**How it showed.** After the router had caught up, `wick publish` gave readers the page with its author's name.

**Cause.** The folder's agreement stayed on the disk, but had no notice while it was not published.

**Fix.** It now has one, which is given when the folder is published again. See [undo-on-old-disk-serves-held-back-file](undo-on-old-disk-serves-held-back-file.md).

**Tried and failed.** Nothing.

**Elsewhere.** It also covers a block that is given up or forgotten. A folder that was unpublished under 0.3.1 has no such notice.

**Cost.** That copy holds all of the folder's files back, even if none was taken back.

**Test.** `home.TestAnOldDiskLearnsOfAnUndoForAFolderThatItHasNotPublished`, which fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, with and without its trigger.
