# caught-up-without-notices

State: open. Rank 2. Harm: exposure.

In a mesh of over 40,000 sites and notices, a router that has slept together with half of its friends can answer before it has heard of a revoked link.

**Found by.** [A reading of the code](../network-lesser-finds.md), by a model.

**Cause.** A notice is a new block. Above 40,000, a router that has caught up once rations new blocks unless most friends have as many, and those that wait for their ration do not keep it from counting as caught up. It takes over 2,048 new blocks during the sleep.

**Fix.** None has been tried. Lifting the ration during every catch-up would let one friend fill the table by reconnecting. Waiting for the ration would let a minter hold up every waking router.

**Test.** `directory.TestNeighboursThatSleptInALargeMeshMissNoNewBlock`, which is expected to fail. The router has caught up while it lacks 866 of 3,000 blocks. A revoked visitor was not played.
