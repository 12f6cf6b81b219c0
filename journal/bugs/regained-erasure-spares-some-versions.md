# regained-erasure-spares-some-versions

State: fixed. Rank 2. Harm: exposure.

An erasure that an old disk had got back from friends left versions, if its path had over about 40 files.

**Found by.** The model that fixed [old-first-router-drops-an-undelivered-erasure](old-first-router-drops-an-undelivered-erasure.md), by reading that fix.

**Cause.** Friends keep 700 bytes of an order, and it had a mark of 8 bytes for each file that was present. Without marks, a second router spares whatever it still had when it went off.

**Fix.** A second router needs marks only for the names whose changes it has missed. So friends keep those, in up to 17 parts that each hold by themselves. The folder's size no longer matters.

**Weighed.** All marks in many parts would have taken 10 kB for 1,000 files, and the command would have waited over a minute for those pages. The old disk could mark its folder anew, but would then take what was withdrawn after the order.

**What is left.** [An order after hundreds of changes](regained-erasure-after-many-changes.md).

**Cost.** Up to 16 more items of 800 bytes at friends.

**Test.** `e2e.TestAnOrderFromALaterDiskTakesManyTextsOfALargeFolder`.
