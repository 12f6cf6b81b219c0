# accepted-upload-without-100-is-lost

State: fixed. Rank 3. Harm: lost data.

If a site's program answered a large upload with success before it had asked for the content, curl sent none of it and reported success. With curl 8 it arrived over a direct connection, and in 0.3.1 also by SOCKS.

**Found by.** An independent test of the fix for [curl-upload-is-cut-and-succeeds](curl-upload-is-cut-and-succeeds.md), by a model.

**How it showed.** A program ignored `Expect`, said 202 and read on. It got 0 of 20 MB by SOCKS and by the HTTP proxy. curl 7.88 loses that upload over a direct connection too.

**Cause.** The routers added `Connection: close` to that answer, and curl 8 then leaves its body out. curl 7.88 leaves it out in any case, and without the field its next request would [pass for the body, with the secret link in it](refused-upload-shows-link.md).

**Fix.** A site that says success and nothing of a close reads on, by RFC 9110, 10.1.1. So the router puts a `100 Continue` before such an answer, and both versions of curl send their body. A site could always have said that itself, so it gains no new way to see a link.

**Tried and failed.** Two other ways were considered and not built. Leaving the field out, and resetting the connection if a request follows, would have let curl 7.88 lose the upload as before.
Asking for the body before every success would have reset uploads to sites that rightly decline them, such as one that has the file already.

**Elsewhere.** The filter for nicknames and links has the fix, and so has the exchange of the HTTP proxy and `--tell-reader header`. The proxy [no longer says `Connection: close` in an upload](added-close-cuts-accepted-upload.md), since a site that repeated it would seem to decline the body.

**Cost.** A site that declines a body without saying `close` is now sent it, and the client is reset if the site then hangs up.

**Test.** `discreet.TestAClientIsAskedForAnUploadThatIsAcceptedUnasked` and `proxy.TestAnAcceptedUploadWithExpectIsToldOfACloseOnlyIfItMayStayAway` fail without the fix. The finder's script passed once with its trigger and once without. With curl 7.88, only its direct upload was lost. On the holder's side, `serve.TestAnAnswerBeforeAnExpectedBody` has these cases.
