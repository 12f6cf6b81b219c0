# reader-header-closes-behind-an-upload

State: fixed. Rank 2. Harm: lost data.

A program is told that an upload is the last request on its connection if it has `--tell-reader header`, or if the upload comes by the HTTP proxy without a length. Node.js then drops an upload that it answers before it has read it, and the sender sees success. Let your program read before it answers. An answer from Jetty to such a request can also look complete when it was cut off.

**Found by.** An independent test of the connectors, by a model, as part of [added-close-cuts-accepted-upload](added-close-cuts-accepted-upload.md). The case of Jetty is inferred from [its downloads](added-close-hides-cut-download.md).

**How it showed.** A stock server that said 202 and piped the request into a file stored nothing, at 100 kB, 900 kB and 5 MB.

**Cause.** The request says `Connection: close`.

**Tried and failed.** Leaving the field out was built, and the finder's script passed. It was taken back: a program that ignores a body, as Python's `http.server` can, would read it as a second request, whose `Wick-Reader` the visitor has chosen.
For uploads without a length it was taken back too, since [others then lost their middle](new-reader-holes-upload-to-old-site.md).
Three other ways were judged by reading. Sending every body in chunks would break programs that take none. Holding the answer back shows nothing, since Node.js drops bytes that it has already read from the system. Searching bodies for requests would refuse texts about HTTP.

**Fix.** Only a client says `Connection: close`. The holder [watches the body](../holders-web-side.md#uploads-and-the-readers-name) in its place, and breaks up or refuses a line which a program could take for a request. It keeps an early success back until an upload that it may refuse has passed.

**Cost.** With `--tell-reader header`, a text that quotes an HTTP request can be uploaded only compressed or in chunks.

**Later.** The search of uploads, with its refusals and held answers, was removed once the header had [a secret name](reader-header-guesses-at-uploads.md).

**Test.** `program.TestAProgramThatIsToldItsReaderMayAnswerBeforeItReads` runs Node.js, and fails with the field put back. `program.TestNoBodyCanPassForARequestWithAnotherReader` runs Python's `http.server`. `program.TestAnUploadMayQuoteARequest` and `proxy.TestASiteThatHeedsACloseKeepsAnUploadInChunks` have the rest.
