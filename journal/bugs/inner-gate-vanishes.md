# inner-gate-vanishes

State: fixed. Rank 2. Harm: exposure.

A site with over 765 links let a revoked reader send traffic towards its owner. That reader got no page, but could [look for the owner](revoked-reader-can-look-for-the-owner.md), and nobody was told.

**Found by.** [A reading of the code](../network-lesser-finds.md), by a model that had not written it.

**Cause.** A key list must fit in one record. If the links did not fit, the owner went without its inner gate, so as to shut no good reader out.

**Fix.** The gate always stays. Commands add no reader beyond 750. If a site has more than 758 readers' links all the same, and has revoked one, the newest are paused and `wick status` says so. None is lost.

**Cost.** A writer with more readers needs a second site, even if an earlier release made the links.

**Test.** `owner.TestABlockWithManyLinksKeepsItsInnerGate`, `home.TestLinksThatFitNoKeyListArePausedOnceOneIsNeeded` and `home.TestNoMoreReadersAreAddedThanAKeyListHolds`.
