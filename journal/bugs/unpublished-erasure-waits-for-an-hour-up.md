# unpublished-erasure-waits-for-an-hour-up

State: fixed. Rank 3. Harm: exposure.

A second router that was never on for an hour at a time never erased an unpublished folder.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** It looked hourly, and at its start, when it was not yet in touch with the mesh and so could erase nothing.

**Fix.** It also looks whenever it has caught up with the mesh. The other hourly work needs no mesh.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnOverdueErasureOfAnUnpublishedFolderHappensAtTheStart`.
