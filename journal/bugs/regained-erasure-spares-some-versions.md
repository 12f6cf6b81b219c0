# regained-erasure-spares-some-versions

State: not shown. Rank 2. Harm: exposure.

An erasure that an old disk has got back from friends can leave versions, if its path had over about 40 files.

**Found by.** The model that fixed [old-first-router-drops-an-undelivered-erasure](old-first-router-drops-an-undelivered-erasure.md), by reading that fix. It is most likely real, but nobody has tried to show it, and the project has no test of it.

**Cause.** Friends keep only 800 bytes of an order. The status asks for the command again.
