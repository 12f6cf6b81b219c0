# erasure-misses-a-doubted-deletion

State: fixed. Rank 1. Harm: wrong answer.

`history erase` reported success for files whose deletion was in doubt, and then erased none of them.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** An erasure spares present versions, and a second router takes a file for present until the member confirms such a deletion. The command did not know of doubts.

**Fix.** The first router names the files that are in doubt, set back or on a disk that is away. If any lies under the path, the command orders the rest, fails, and says to confirm and run it again.

**Cost.** None.

**Tried and failed.** Letting the order cover such files was weighed and not built: a disk that has lost them may have left the last copy there.

**Test.** `e2e.TestAnErasureSaysThatItLeavesDeletionsThatAreInDoubt`.
