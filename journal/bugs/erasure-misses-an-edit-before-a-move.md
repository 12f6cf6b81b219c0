# erasure-misses-an-edit-before-a-move

State: fixed. Rank 2. Harm: exposure.

After a folder had moved to another port, `history erase` reported success, although its former copy kept a version from before the move.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [The first fix](erasure-misses-a-folders-former-copy.md) looked there only for texts that the present copy had had.

**Fix.** It also names whatever an unpublished copy keeps under the same path, and fails. Two single files of one directory now count as two folders.

**Cost.** It fails too if an unrelated unpublished folder has that path, until that has been erased. The order stands all the same.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnErasureNamesItsPathInAFoldersFormerCopy`.
