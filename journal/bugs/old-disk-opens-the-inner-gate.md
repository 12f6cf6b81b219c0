# old-disk-opens-the-inner-gate

State: fixed. Rank 3. Harm: exposure.

A site that was restored from before a link was made did not stop that link at heralds, though it had been revoked since. Its reader got no page, but could [look for the owner](revoked-reader-can-look-for-the-owner.md) again.

**Found by.** A model that had not built [inner gates](../inner-gates.md).

**Cause.** The gate follows the revoked links that the disk knows, and a notice can be found only with its link. So the block has no inner gate, or one whose key that reader once had. A paused link does not count as revoked either.

**Fix.** Each revocation also gives the next of a series of notices, which any copy of the block can find. A copy that counts more revocations than it knows adds that count to what its gate's key derives from.

**Cost.** A second notice for each revoked link. An upgraded router gives those of its earlier revocations.

**Test.** `home.TestAnOldDiskKeepsARevokedLinkFromPassingHeralds`.
