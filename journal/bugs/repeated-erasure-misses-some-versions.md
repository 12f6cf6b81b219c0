# repeated-erasure-misses-some-versions

State: open. Rank 3. Harm: exposure.

A second router that was off during `wick history erase`, or whose disk is put back, keeps the sealed versions of that path, unless that is `/`. After a rekey, or by a first router on an older disk, no order is repeated at all. Run the command again when it is up.

**Found by.** The fix of [old-disk-forgets-an-erasure](old-disk-forgets-an-erasure.md), of which it is the rest.

**Cause.** Only the site's key shows a sealed version's path, and the first router may not have it when it repeats the order. Of a folder with over 200 files, the order also lacks the marks of those that were present. That router then keeps a version if the file has changed again since the order. A rekey drops all orders, since a thief may have given them.

**Tried and failed.** Nothing was built. A tag by which a follower could find a sealed path would let its thief test guesses.

**Test.** `history.TestARepeatedOrderTakesASealedVersion`, which is expected to fail.
