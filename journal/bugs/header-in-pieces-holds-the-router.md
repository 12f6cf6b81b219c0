# header-in-pieces-holds-the-router

State: fixed. Rank 3. Harm: availability.

A published program that wrote a long header in very small pieces kept its router busy. No release had this.

**Found by.** A reading of the code, by a model.

**How it showed.** A header of 2,417 bytes, written byte by byte, took 524,489 allocations.

**Cause.** The router copied and parsed all of the header so far at each piece, under its lock.

**Fix.** It looks only at the new piece until the header has ended.

**Cost.** None.

**Test.** `fetch.TestAHeaderInManyPiecesIsNotReadAgainForEach` fails without the fix. It was not shown on real routers.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
