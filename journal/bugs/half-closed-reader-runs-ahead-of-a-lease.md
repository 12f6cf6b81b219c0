# half-closed-reader-runs-ahead-of-a-lease

State: fixed. Rank 3. Harm: exposure.

A reader who half-closed its connection, or sent a further request, could have up to 8 MiB on its way from a second router when its link was revoked. Others had 512 KiB. No release had that bound.

**Found by.** A review of [the bound](removed-link-goes-on-downloading.md), by a model.

**Cause.** The bound waited by a call that was made for readers, and that also returns when there is something to read. The end of a request counts as that.

**Fix.** The holder waits on the stream's own count of the bytes that its reader has not taken. That replaces the count that each answer kept, which also left out earlier answers on the same connection.

**Looked for elsewhere.** The call's one other user is a takeover, for which an answer does prove that the request was read.

**Cost.** None for a reader who reads.

**Tried and failed.** Nothing else was tried. A reader who lies about what it has taken can still have 8 MiB on its way.

**Test.** `engine.TestAHolderWaitsForAReaderThatHasHalfClosedToRead`, which fails with the earlier condition.
