# new-port-inherits-a-history

State: fixed. Rank 1. Harm: wrong answer.

If you unpublished a site's first folder and published another on a new port, a restore of that one to an earlier time gave the first folder's files, and could report success.

**Found by.** An independent review of [the fix for recovered sites](recovery-swaps-two-folders-histories.md), by a model.

**Cause.** A folder on a port that a second router has never had takes the vacant copy at the top, with its history. That is right if the same folder has only changed its port, which a second router cannot tell.

**Fix.** Each span of a history has its folder's ID, and a restore looks for that in all of a site's copies: [History by evidence](../history-by-evidence.md). A site's name still stands for the folder that the site had then, and the command says which that was.

**Cost.** A recovered router gives its folders new IDs, so an earlier time must be asked for by the site's name or with `--folder`.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAFolderOnANewPortHasNoOtherFoldersHistory`.
