# erasure-passes-over-the-folders-own-bin

State: fixed. Rank 3. Harm: exposure.

`history erase` said nothing of the versions that a restore or a mirror had left in the published folder's own bin.

**Found by.** An independent test of operators' tools, by a model, which saw it once.

**Cause.** The command knew only second routers' bins, and that of a router that had been one.

**Fix.** It names that bin. Those files are on the member's own machine, and hers to delete: they may be the only copy of what the restore replaced.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnErasureNamesTheFoldersOwnBin`.
