# content-range-answers-for-another-site

State: fixed. Rank 2. Harm: wrong answer.

`wget URL_A URL_B` through the HTTP proxy could save bytes from the first site as the second one's file, and report success.

**Found by.** An independent test of this release's fixes, by a model.

**How it showed.** The first site stated a `Content-Range` that was shorter than its `Content-Length`. The rest of its body came 1.5 s later, and was a whole HTTP answer.

**Cause.** wget takes a body's length from `Content-Range`. But this was the fifth client's quirk with that effect, after [an upgrade](h2c-upgrade-takes-other-sites-requests.md), [a 205](picture-answers-for-another-site.md), [a 103](interim-answers-for-another-site.md)
and [a second 100](second-continue-answers-for-another-site.md). They share a cause: a client's connection to the proxy carried one site's answer, and then a request for another.

**Fix.** The proxy and the gate say `Connection: close` in a site's answer, and take no further request on that connection. A client is told before it can send one, so no `POST` meets a closed connection unwarned, and one that was pipelined reaches no site.

**Tried and failed.** Closing behind every answer cuts uploads: curl stops sending once it has a whole answer that says close, and reports success (0.3 of 90 MB arrived, with curl 7.88 and a test server). So a 2xx answer to an upload that is still under way keeps its connection, and loses any `Content-Range`.
There the rules for single quirks remain the only guard. Closing only when the next request names another site was not built, since the client has the first site's bytes by then.

**Cost.** A client of the HTTP proxy, and a browser at the gate, opens a TCP connection for each request. That is one more round trip on loopback or the home network, and none in the mesh, where each request had its own session already. But `curl --parallel` 7.88 then fetches one file after another: an independent test measured 15 s for 50 small files, against 0.3 s before and 0.6 s by SOCKS.
So logins that are bound to a connection, such as NTLM, never worked this way. A client that pipelines must send again what was not answered (RFC 9112, 9.3.2). SOCKS and `CONNECT` are unchanged.

Three tests and the audit's client sent a second request on such a connection. They now open another, follow an accepted upload, or play a holder, and compare what they did before.

**Test.** `proxy.TestNoRequestFollowsASitesAnswerOnItsConnection` and `proxy.TestAnAcceptedUploadKeepsItsConnectionAndGetsNoSecondLength` fail without the fix. The finder's script passed once with its trigger and once without.
