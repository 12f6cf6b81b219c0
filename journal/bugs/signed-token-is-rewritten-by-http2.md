# signed-token-is-rewritten-by-http2

State: fixed. Rank 1. Harm: wrong answer.

By HTTP/2, a signed token that held the site's link in base 64 reached its program altered.

**Found by.** An independent test of the web layer's fixes, by a model. The fault came with them, and was in no release.

**Cause.** [The exception for tokens](signed-cookie-is-rewritten.md) goes by a field's name, and by HTTP/2 only the value was judged.

**Fix.** The name is judged with it.

**Cost.** None. A program that takes such a token in another field than `Cookie` or `Authorization` needs `--show-link`.

**Tried and failed.** Nothing else was tried.

**Test.** `program.TestASignedTokenComesBackAsItWasGivenInHTTP2`.
