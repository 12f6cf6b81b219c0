# old-disk-sends-cancelled-file

State: fixed. Rank 2. Harm: exposure.

A file that was cancelled in the outbox was sent after all when an older copy of the router's directory was put back.

**Found by.** An independent test of inboxes, by a model, on real routers.

**Cause.** Cancelling only deleted local files.

**Fix.** A cancellation posts a notice, as other withdrawals do. The outbox sends nothing until its router has caught up, and drops what a notice names.

**Cost.** One more notice in the mesh for each cancellation.

**Tried and failed.** Nothing else was tried.

**Test.** `e2e.TestAnOldDiskSendsNoCancelledFile`.
