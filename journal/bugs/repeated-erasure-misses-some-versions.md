# repeated-erasure-misses-some-versions

State: fixed. Rank 1. Harm: exposure.

A second router that was off during `wick history erase`, or whose disk was put back, kept the sealed versions of that path. Of a folder with over 200 files, it also kept a version if the file had changed again since.

**Found by.** The fix of [old-disk-forgets-an-erasure](old-disk-forgets-an-erasure.md), of which it was the rest.

**Cause.** Only the site's key showed a sealed version's path, and the first router may not have it when it repeats the order. An order had the marks of at most 200 present files.

**Fix.** A sealed file has a label with a hash of each step of its path, and the order has the same of its own. It also has a mark for each present file. One function binds a command's order and a repeated one. [Erasures by receipt](../erasures-by-receipt.md) has the reasons.

**Cost.** A thief of the copy's disk can test guesses of a sealed version's path. The router's own directory has those names in the clear. An order takes 11 bytes for each present file, at each meeting. What 0.7.0 has sealed has no label, so only `/` or a command with the site's key finds it, and the manual says so.

**Tried and failed.** This entry once held that a tag would give a thief too much. That overlooked the names in the follower's edition.

**Test.** `history.TestARepeatedOrderTakesASealedVersion` and `history.TestARepeatedOrderJudgesEachOfManyFiles`.
