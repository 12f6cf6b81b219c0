# old-disk-revives-a-cancelled-erasure

State: fixed. Rank 2. Harm: lost data.

After `wick history erase --cancel` had succeeded, the second router came back with a disk from before that, and the erasure waited again.

**Found by.** Extending the table of commands that take something back, by a model.

**Cause.** Only the second router's own disk knew of the cancellation.

**Fix.** Each order has a random token. The router that cancels it gives the mesh that token's notice, and the command succeeds only once a friend has stored that. A second router drops an order whose notice the mesh has, and erases nothing before it has caught up.

**Tried and failed.** Nothing.

**Elsewhere.** A rekey cancels through the mesh already. An order that 0.5.0 stored has no token, and is due seven days after the upgrade at the latest. Such a disk also [forgets an order](old-disk-forgets-an-erasure.md).

**Cost.** Each cancelled order adds one notice to the mesh. `--cancel` exits with 3 while no friend has stored it.

**Test.** `e2e.TestASecondRoutersOldDiskRevivesNoCancelledErasure` fails without the fix.
