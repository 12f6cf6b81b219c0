# proxy-cuts-accepted-upload

State: fixed. Rank 1. Harm: lost data.

The HTTP proxy cut an upload off if the site had accepted it before reading it, and the client saw only the acceptance.

**Found by.** An independent test of connections, by a model.

**How it showed.** A site answered 202 at once and got 90,000 of 300,000 bytes. All of the client's writes succeeded.

**Cause.** The proxy gave the site up as soon as the answer had ended, and `net/http` then swallowed more of the upload and closed in good order.

**Fix.** In [one exchange](../one-exchange.md), the upload runs to its own end. If it fails behind an answer below 400, the client is reset.

**Tried and failed.** Nothing.

**Elsewhere.** The gate and `--tell-reader header` share the code. The same script showed [proxy-drops-trailers](proxy-drops-trailers.md).

**Cost.** None.

**Test.** The play "an answer that ends before the upload" of `daemon.TestEveryWayInBehavesAsADirectConnection`, and `proxy.TestAnAcceptedUploadThatTheSiteDropsResetsTheClient`. Both fail on 0.3.1. The finder's script passed in two runs with its trigger, and in one without.
