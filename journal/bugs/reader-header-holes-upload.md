# reader-header-holes-upload

State: fixed. Rank 1. Harm: lost data.

With `--tell-reader header`, a chunked upload lost up to 256 KiB from its middle if the program began to answer first, and both ends took it for whole.

**Found by.** An independent test of connections, by a model.

**How it showed.** Of 2,000,000 bytes, a program that reports progress stored 1,737,855, and confirmed them.

**Cause.** When a handler writes its answer's header, `net/http` reads and drops some of the request's body. The reverse proxy was still copying that body, and carried on behind the gap.

**Fix.** The holder takes the connection over from `net/http` and passes the request on as [one exchange](../one-exchange.md), in which only one goroutine ever reads the upload.

**Tried and failed.** `EnableFullDuplex` was not used: it closes this gap and leaves the hidden breaks.

**Elsewhere.** The HTTP proxy and the browser's gate use the same exchange.

**Cost.** The program gets a new connection for each request.

**Test.** The play "an answer that begins before the upload" of `daemon.TestEveryWayInBehavesAsADirectConnection`, which fails on 0.3.1. The finder's script passed in two runs with its trigger, and in one without.
