# old-disk-keeps-slot-keys-again

State: fixed. Rank 3. Harm: exposure.

A disk from before `wick claim NAME --after-handshake` had lost that choice, so the site kept slot keys again.

**Found by.** Reading the code.

**Cause.** The choice was only a field of the block. Unlike `--stay-dark`, it ended no grant, so neither the mesh nor friends' sealed pages told an old disk of it.

**Fix.** Keeping slot keys is a grant, whose notice an old disk heeds before it serves. The block's sealed item has the choice too, for a site that was made after the disk was copied. Every other choice of `wick claim` was a grant already.
An item that 0.6.0 sealed says nothing of slot keys, so a site that is recovered from one keeps none.

**Tried and failed.** A flag in that item. An old disk takes only the first item that it gets for a block, so the item must name the grant's ending.

**Test.** `daemon.TestAnOldDiskDoesNotUndoOptingOut` and `home.TestARecoveredSiteKeepsNoSlotKeysIfItKeptNone`.
