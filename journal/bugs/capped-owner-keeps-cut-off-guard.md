# capped-owner-keeps-cut-off-guard

State: open. Rank 2. Harm: availability.

If a router is past its monthly cap and is the only link between two parts of the mesh, its sites answer in one part only, and `status` still calls them reachable.

**Found by.** An independent test of routing, by a model.

**How it showed.** With two equal parts, one got no page for 120 s. It still does.

**Cause.** A capped router carries nothing between its friends, and a site has one guard.

**Fix.** In part. The guard now [keeps to the larger part](../allowed-friends.md#past-the-cap), which mends the case that needs no fault: a first guard behind a friend who has no other.

**Tried and failed.** To answer in both parts, the owner needs a guard in each, or must carry its guard's traffic across. Either way two observers who compare notes see one site on both sides of a split, and so know that its owner is the router where the parts meet. Lifting the cap would break the promise of the cap. None was built. `status` should say which friends are not served.

**Test.** `node.TestACappedOwnerServesBothPartsOfASplitMesh`, which is expected to fail.
