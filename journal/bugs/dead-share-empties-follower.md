# dead-share-empties-follower

State: fixed. Rank 1. Harm: lost data.

If a share under a published folder died and was then unmounted, followers and mirrors dropped all its files.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** The follower had none of 20 files, which lay in its bin, and was said to be in step.

**Cause.** Only two kinds of error counted as "cannot be read". The dead mount point gave another, so it was stocked as a file, and the disk's files were forgotten.

**Fix.** Every error of the system but "not there" counts. The stock stays as it was, followers serve, and `status` names the place. `wick confirm` refuses until the share is unmounted, since there could be no list.

**Elsewhere.** That covers the errors of NFS and SMB, a shortage of descriptors, and a folder that fails while it is being read.

**Cost.** None.

**Test.** `folder.TestAShareThatHangsOrDiesUnderAFolderLosesNoFile`, which does not pass on the code before the fix. The finder's script passed once with its trigger and once without.
