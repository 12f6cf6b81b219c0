# new-port-inherits-a-history

State: open. Rank 1. Harm: wrong answer.

If you unpublish a site's first folder and publish another on a new port, a restore to a time before that gives the first folder's files, and can report success.

**Found by.** An independent review of [the fix for recovered sites](recovery-swaps-two-folders-histories.md), by a model.

**Cause.** A folder on a port that a second router has never had takes the vacant copy at the top, with its history. That is right if the same folder has only changed its port, which a second router cannot tell.

**Fix.** None yet. Restore into an empty folder, and look before you publish it.

**Cost.** None.

**Tried and failed.** Nothing, for lack of time. The top copy could record its port, and every other port get a place of its own. A folder that changes its port would then lose its history.

**Test.** `e2e.TestAFolderOnANewPortHasNoOtherFoldersHistory`, which is expected to fail.
