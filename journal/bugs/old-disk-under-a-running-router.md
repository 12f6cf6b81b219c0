# old-disk-under-a-running-router

State: fixed. Rank 1. Harm: lost data.

A directory that was restored while its router ran was taken for a later one, and the router then overwrote the sealed copy at its friends.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Every check for an old disk ran only at a start. The router also kept writing claims to a `claims.db` that had been replaced, and acknowledged them.

**Fix.** The router ends itself if it reads a state that no command has written, or if the file at the path of `claims.db` lacks the last record that it stored. It starts again once the directory has been still for two seconds. No record counts as durable until it has been read back by that path. An empty `claims.db` at a start counts as lost. See [the design](../any-difference-shuts.md).

**Elsewhere.** The guess in `addInvitations` that a state had been put back is gone. A restore that leaves both files as they are goes unseen until the next start, and so does a `claims.db` that loses only earlier cells.

**Cost.** Open connections are cut, also by an edit of `state.json` by hand. Each batch of claims costs two more reads of one cell, and each second one. A router whose directory has been moved away acknowledges no claims.

**Test.** `e2e.TestARouterStartsAgainWhenItsDirectoryIsPutBackUnderIt` and `e2e.TestAClaimIsSavedOnlyInTheFileThatARestartFinds` fail without it. `daemon.TestOnlyAFileOfClaimsThatWasEmptiedCountsAsLost` has the start, and `e2e.TestARouterDoesNotStartAgainForANewModeOfItsFiles` guards the other side.
