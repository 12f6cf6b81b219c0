# inner-gate-vanishes

State: open. Rank 2. Harm: exposure.

A site with over 765 links lets a revoked reader send traffic towards its owner. That reader gets no page, but can [look for the owner](revoked-reader-can-look-for-the-owner.md), and nobody is told.

**Found by.** [A reading of the code](../network-lesser-finds.md), by a model that had not written it.

**Cause.** A key list must fit in one record. If the links do not fit, the owner goes without its inner gate, so as to shut no good reader out.

**Fix.** In part. Commands add no reader beyond 750. A site can still have more links from an earlier release, from merged copies or spare links, or with over a dozen holders.

**Cost.** A writer with more readers needs a second site.

**What to try.** Send a list in several records. Giving each herald a part of it was argued and not built: a herald would see which part a reader's link is in.

**Test.** `home.TestNoMoreReadersAreAddedThanAKeyListHolds`. `owner.TestABlockWithManyLinksKeepsItsInnerGate` is expected to fail.
