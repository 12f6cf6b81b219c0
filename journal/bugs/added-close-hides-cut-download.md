# added-close-hides-cut-download

State: fixed. Rank 1. Harm: wrong answer.

A download from a Jetty server that died looked complete, if it came by the HTTP proxy or `--tell-reader header`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Jetty 9.4 was killed after 350 kB of 2 MB. curl and wget failed directly and by SOCKS, and exited 0 by the proxy, in 3 runs of 3. 0.3.1 did the same by the proxy, but not with `--tell-reader header`.

**Cause.** The exchange put `Connection: close` into every request. Jetty then sends no chunks, and ends its answer by closing, which a dead process does too.

**Fix.** The exchange leaves the field out, as [for uploads](added-close-cuts-accepted-upload.md).

**Tried and failed.** Nothing.

**Elsewhere.** [Some uploads said close for longer](reader-header-closes-behind-an-upload.md). A site that never frames its answers has this fault over a direct connection too.

**Cost.** RFC 9112, 9.6 advises the field for a connection that will not be used again. The site now learns of the end only when it comes.
So a program that serves one connection at a time, and keeps it open, is held by a reader whose router is lost in mid-request, as it is by SOCKS. An independent test by a model saw other readers wait for 226 s, against 1 s before.

**Test.** `program.TestOnlyItsClientSaysThatARequestIsTheLast` and `proxy.TestEachRequestGoesToTheHostInItsAddress` fail without the fix. The finder's script passed once with its trigger and once without.
