# revoked-reader-fetches-known-pieces

State: open. Rank 3. Harm: exposure.

For about 20 minutes, a revoked reader can fetch again from strangers' shelves those pieces of a crowded site that it was sent before.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** An order names a piece and its key, and nothing ties it to one request. A shelf hears of no revocation.

**Fix.** None has been tried, for lack of time. The holder could sign each order with a short life, and a shelf could honour it once.

**Test.** `shelf.TestAnOrderOpensNothingOnceItsRequestIsOver`, which is expected to fail.
