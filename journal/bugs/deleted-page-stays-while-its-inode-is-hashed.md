# deleted-page-stays-while-its-inode-is-hashed

State: fixed. Rank 1. Harm: wrong answer.

A second router went on serving a deleted page for as long as it took to hash a large new file that had got the page's inode number.

**Found by.** An independent test of folders, by a model.

**Cause.** A renamed file keeps its old name in the edition until it is hashed under the new one, and an equal inode number alone passed for a rename.

**Fix.** The size and the time of modification must be equal too. The one other place that compares a file's inode number, in `memory.put`, only has a file hashed once more.

**Cost.** None.

**Test.** `folder.TestADeletionDoesNotWaitForAFileThatHasGotItsInode`.
