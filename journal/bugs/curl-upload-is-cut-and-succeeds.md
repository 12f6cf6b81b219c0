# curl-upload-is-cut-and-succeeds

State: fixed. Rank 1. Harm: lost data.

If a site accepted curl's upload before it had read it, curl could stop sending and report success. Over a direct connection the upload arrived whole.

**Found by.** An independent test of this release's fixes, by a model. The model that made [the fix for wget](content-range-answers-for-another-site.md) met two of its four cases.

**How it showed.** A site said `100 Continue`, then 202, and read on. By the HTTP proxy it got 7 of 20 MB. By SOCKS it got nothing if the 202 came before the first byte. By the proxy, a chunked upload and one that got a 206 were cut too. curl's status was 0.

**Cause.** curl says `Expect` for large uploads, and stops sending once it has a whole answer with `Connection: close`. The routers [add that field](refused-upload-shows-link.md) where a client may leave its body out.
The exchange did so even when the body had begun, and both it and the filter did so when the client had been asked for it. The proxy also added it after every chunked request, and the fix for wget to a 206. The case by SOCKS was not in 0.3.1.

**Fix.** Neither adds it to a 2xx answer once the body has begun, or behind a `100 Continue`. A connection that must end does so once the upload is whole, and a 206 loses its `Content-Range` like any other such answer.

**Tried and failed.** Mending the exchange alone left SOCKS broken.

**Elsewhere.** A 2xx that comes in place of the 100 has [an entry of its own](accepted-upload-without-100-is-lost.md). A site that says `Connection: close` itself stops curl by SOCKS as it does directly.

**Cost.** After a chunked upload that was accepted early, the close is unannounced. A request that is sent just then fails, and reaches no site.
A client that is asked for its body, hears of success, and still sends its next request in the body's place would show that request to the site. None is known, and under a nickname the stream is reset as before.

**Test.** `proxy.TestAnAcceptedUploadWithExpectIsToldOfACloseOnlyIfItMayStayAway`, `proxy.TestAnAcceptedUploadInChunksEndsItsConnectionOnlyOnceItIsWhole` and `discreet.TestAnUploadThatWasAskedForAndAcceptedKeepsItsConnection` fail without the fix. The finder's script passed once with its trigger and once without. On the holder's side, `serve.TestAnAnswerBeforeAnExpectedBody` has these cases.
