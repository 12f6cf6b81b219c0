# revoked-reader-learns-of-changes

State: open. Rank 3. Harm: exposure.

A revoked reader can tell that its link is revoked, and when the site's links change.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** Heralds give the [inner gate's](../inner-gates.md) signed list to anybody with the site's secret, and that link opens no place in it.

**Fix.** None has been tried. Without the list, as in 0.4.0, such a reader learns nothing from the answers, but [can look for the owner](revoked-reader-can-look-for-the-owner.md), which is worse. `wick rekey --new-links` ends both.

**Elsewhere.** A change of links puts 4 KiB for each herald on the owner's leg, which a first hop can match with what a revoked reader sees. A random delay would let the revoked link through for that long.

**Test.** `keylist.TestAListProvesNothingToARevokedReader`, which is expected to fail.
