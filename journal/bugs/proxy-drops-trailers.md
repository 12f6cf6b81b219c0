# proxy-drops-trailers

State: fixed. Rank 1. Harm: lost data.

The fields behind a chunked upload, such as a checksum, did not reach the site through the HTTP proxy or with `--tell-reader header`.

**Found by.** An independent test of connections, by a model. It was noted as a lead.

**How it showed.** A trailer arrived directly and by a forward, but not by the HTTP proxy.

**Cause.** `httputil.ReverseProxy` copies a request's trailer before its values have been read.

**Fix.** In [one exchange](../one-exchange.md), a trailer is read behind its body and written behind the last chunk.

**Tried and failed.** Nothing.

**Elsewhere.** A trailer is now edited as a header is, so it cannot carry a nickname, a secret link or `Wick-Reader`. Answers' trailers pass too.

**Cost.** None.

**Test.** The play "trailers" of `daemon.TestEveryWayInBehavesAsADirectConnection`, which fails on 0.3.1 in both places.
