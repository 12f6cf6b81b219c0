# added-close-cuts-accepted-upload

State: fixed. Rank 1. Harm: lost data.

A Node.js server that answered an upload before it had stored it lost that upload, if it came by the HTTP proxy. curl reported success.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A stock server said 202 and piped the request into a file. All 30 such uploads left an empty file, in 3 runs of 3, and none of 30 that came directly or by SOCKS. 0.3.1 did the same.

**Cause.** The exchange put `Connection: close` into every request. Node.js then destroys the socket as soon as its answer has ended. By then curl had its answer, and all that it had written lay in buffers.

**Fix.** The proxy no longer says so of an upload with a length. The exchange closes the connection itself, once both the upload and the answer are whole.

**Tried and failed.** The first fix kept the field in requests without a body, where it [did harm too](added-close-hides-cut-download.md).
It also took the field from uploads under `--tell-reader header`, which would have let a visitor name another reader. And it [harmed uploads without a length](new-reader-holes-upload-to-old-site.md). For both, [the loss remains](reader-header-closes-behind-an-upload.md).

**Elsewhere.** The gate of `wick browse` uses the same exchange. SOCKS and `CONNECT` add nothing to a request.

**Cost.** A program in Go that answers before it reads, without `EnableFullDuplex`, now loses such an upload by the proxy, as it does over a direct connection. At a site on 0.3.1 with `--tell-reader header`, an upload to any program that answers first can break, as it does by SOCKS.

**Test.** `proxy.TestAnUploadIsNotSaidToBeTheLastOnItsConnection` fails without the fix. The finder's script loses no upload by the proxy, and still fails for those under `--tell-reader header`.
