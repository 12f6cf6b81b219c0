# erasure-misses-a-folders-other-port

State: fixed. Rank 1. Harm: wrong answer.

If one folder was on two ports, `history erase` and its `--cancel` reached only one of its copies, and reported success.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** A second router has a copy for each port, and the first router asks by the folder's path, which gives the lowest.

**Fix.** Both commands now fail, and say what they have not reached. That they do not reach it is [erasure-reaches-one-port-of-a-folder](erasure-reaches-one-port-of-a-folder.md).

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnErasureAndItsCancellationReachAFolderOnEachOfItsPorts` now wants both copies to be reached.
