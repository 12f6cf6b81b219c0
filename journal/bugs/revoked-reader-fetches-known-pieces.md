# revoked-reader-fetches-known-pieces

State: open. Rank 3. Harm: exposure.

If a site's member has turned shelves on, a revoked reader can for about 20 minutes fetch again those pieces that it was sent before.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** An order names a piece and its key, and nothing ties it to one request. A shelf hears of no revocation.

**Fix.** In part: [no site uses shelves by default](shelves-show-what-others-read.md). The holder could sign each order with a short life, and a shelf could honour it once. That was not built: a shelf would see which pieces share a signer, and the reader may have kept those bytes anyway.

**Test.** `shelf.TestAnOrderOpensNothingOnceItsRequestIsOver`, which is expected to fail.
