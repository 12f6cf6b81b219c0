# caught-up-without-notices

State: fixed. Rank 2. Harm: exposure.

In a mesh of over 40,000 sites and notices, a router that had slept together with half of its friends could answer before it had heard of a revoked link.

**Found by.** [A reading of the code](../network-lesser-finds.md), by a model.

**Cause.** A notice is a new block. Above 40,000, a router that has caught up once rations new blocks unless most friends have as many, and those that wait for their ration do not keep it from counting as caught up. It takes over 2,048 new blocks during the sleep.

**Fix.** Every catch-up is now like the first: no block is rationed until the router has all those of one friend that has caught up. Letting only the awaited notices pass was not built, since a friend would see which they are.

**Cost.** A hostile friend can add blocks without a ration at each waking, until another friend has finished, as it already could at each start. It cannot bring about a catch-up while another friend is up.

**Test.** `directory.TestNeighboursThatSleptInALargeMeshMissNoNewBlock`. Without the fix, the router lacks 866 of 3,000 blocks.
