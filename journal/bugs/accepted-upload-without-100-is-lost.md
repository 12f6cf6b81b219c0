# accepted-upload-without-100-is-lost

State: open. Rank 3. Harm: lost data.

If a site's program answers a large upload with success before it has asked for the content, curl 8 sends none of it and reports success. Over a direct connection it arrives. Add `-H Expect:` to curl's arguments. By SOCKS, this is new in 0.4.0.

**Found by.** An independent test of the fix for [curl-upload-is-cut-and-succeeds](curl-upload-is-cut-and-succeeds.md), by a model.

**How it showed.** A program ignored `Expect`, said 202 and read on. It got 0 of 20 MB by SOCKS and by the HTTP proxy. curl 7.88 loses that upload over a direct connection too.

**Cause.** The routers add `Connection: close` to that answer, and curl 8 then leaves its body out. curl 7.88 leaves it out in any case, and without the field its next request would [pass for the body, with the secret link in it](refused-upload-shows-link.md). The two requests look alike.

**Tried and failed.** Nothing was built. One way is left to try: leave the field out, and reset the connection if what follows begins like a request. The filter's present check of that sees only the bytes that have arrived, so it would first have to wait for a whole line.

**Test.** `headers.TestAnUploadThatIsAcceptedUnaskedKeepsItsConnection`, which is expected to fail.
