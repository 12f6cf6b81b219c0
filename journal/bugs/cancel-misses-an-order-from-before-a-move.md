# cancel-misses-an-order-from-before-a-move

State: fixed. Rank 1. Harm: lost data.

After a folder had moved, `--cancel` by its new path exited with 0, and the erasure from before the move happened all the same.

**Found by.** An independent test of folders and histories, by a model, on real routers.

**Cause.** Orders were matched by the folder's present ID, and nothing looked at what still waited.

**Fix.** Orders are matched by their copy, and those that are yet to be delivered by their port. The command asks each router again, and fails if one still waits.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestACancellationReachesAnOrderFromBeforeAMove`.
