# undo-on-old-disk-serves-held-back-file

State: fixed. Rank 1. Harm: exposure.

An old disk served a file that had been held back again, if you ran `wick allow --undo` for another file, or unpublished and published the folder, before its router had caught up.

**Found by.** An independent test of the fixes for old disks, by a model.

**How it showed.** A reader got the page with its author's name, and `status` listed no loss.

**Cause.** Both commands gave the agreement a new notice key and kept its files. So the router no longer listened for the notice that the mesh had.

**Fix.** The new grant inherits the old keys, and those of a port or block that went with it. The router tells its own notice from an earlier one by the moment in it. An agreement also stays a grant while its folder is not published.

**Tried and failed.** Nothing.

**Elsewhere.** Moving the folder to another port, and giving the block up and claiming it again, had the same gap and are covered. A folder that was unpublished under 0.3.1 has no such grant. If the router gives its own notice beside friends who have missed the earlier one, the mesh keeps only one of the two.

**Cost.** Publishing such a folder again gives one notice.

**Test.** `home.TestNothingThatAnOldDiskDoesToAFolderBringsBackAFileThatWasHeldBack` and `home.TestAnOldDiskLearnsOfAnUndoForAFolderThatItHasNotPublished`, which fail without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, with and without its trigger.
