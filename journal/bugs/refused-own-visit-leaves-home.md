# refused-own-visit-leaves-home

State: fixed. Rank 2. Harm: exposure.

If an owner visited its new site while the program behind it was not running, hellos could go out through the mesh, and so make the owner that site's first visitor.

**Found by.** An existing test, once another change had shifted its random draws.

**Cause.** A visit leaves its router at its second retry, in case it is for another holder. The hellos that follow a refusal counted as retries.

**Fix.** A visit that the block's only holder has refused stays at home.

**Test.** `node.TestARefusedVisitToANewBlockWithOneHolderStaysInItsRouter`.
