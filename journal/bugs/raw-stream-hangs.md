# raw-stream-hangs

State: fixed. Rank 2. Harm: crash or hang.

A stream whose first line ended in ` HTTP/1.1` waited for an empty line. A request with a field such as `X(a)` was carried out, and its visitor was reset.

**Found by.** An independent test of the web layer, by a model.

**Cause.** A head was held until it was whole, and one with an odd field counted as unread, so that no success could answer it.

**Fix.** [Heads pass as they come](../heads-as-they-come.md), and the parser follows a request with odd fields.

**Cost.** None was measured.

**Tried and failed.** Nothing else.

**Test.** `serve.TestAStreamThatBeginsLikeHTTPIsNeitherEditedNorHeld`.
