# moved-copy-drops-an-erasure

State: fixed. Rank 2. Harm: exposure.

A second router that joined again with another folder never carried out the erasures in the old one, and nobody was told.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** The router forgets the old folder, and the orders lie in it.

**Fix.** `second-router join` refuses another folder while an order waits in the old one, as it does for deliveries. Its member may move or delete that folder. Otherwise the command names the bin that it leaves. An old folder whose disk is away stops nothing.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestASecondRouterLeavesNoErasureBehindInAFormerFolder`.
