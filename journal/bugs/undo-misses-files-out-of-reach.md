# undo-misses-files-out-of-reach

State: fixed. Rank 2. Harm: exposure.

`wick allow --undo` succeeded while readers still got the file, if its disk was away and `folder-cache` was gone, or if only a follower had it after an old disk. No release had this.

**Found by.** An independent test of the holders that merge, by a model.

**Cause.** The first holder withdrew only what it remembered to be telling, and it had never examined the follower's later files.

**Fix.** [The edition's file records the telling files, and the others are searched through a follower](../folder-scans.md#agreements-that-are-taken-back).

**What is left.** That search follows the next scan, so such a file is served for a few seconds after the command, and for as long as no follower that has it is in touch. No follower is called "in step" meanwhile. At first the search only ran behind the scan, and `e2e.TestAnUndoOnAnOldDiskReachesTheFollower` failed 7 of 8 runs.

**Test.** `folder.TestHoldersLearnWhatIsWithdrawnWhileADiskIsAway` and `folder.TestATellingFileThatOnlyAFollowerHasIsPutInDoubtUnlessItIsAllowed`.
