# old-disk-opens-the-inner-gate

State: open. Rank 3. Harm: exposure.

A site that is restored from before a link was made does not stop that link at heralds, though it has been revoked since. Its reader gets no page, but [can look for the owner](revoked-reader-can-look-for-the-owner.md) again.

**Found by.** A model that had not built [inner gates](../inner-gates.md).

**Cause.** The gate follows the revoked links that the disk knows, and a notice can be found only with its link. So the block has no inner gate, or one whose key that reader once had. A paused link does not count as revoked either.

**Fix.** None. Revoking any other link ends it, as `wick rekey --new-links` does. A restored block could get a gate with a fresh key. That was not built: all holders would have to store and merge that key, and every restore would show at heralds.

**Test.** `home.TestAnOldDiskKeepsARevokedLinkFromPassingHeralds` is expected to fail.
