# private-page-under-tls

State: fixed. Rank 2. Harm: exposure.

If a published web server spoke TLS or HTTP/2 itself, a private page that it showed under another host name was served. One under the site's own name could be served for a minute after it was switched on.

**Found by.** The fix of [status-page-of-another-host-name](status-page-of-another-host-name.md), of which it is the rest.

**How it showed.** A server had its status page under `intranet.example`. A visitor who named that host inside TLS, or in an HTTP/2 frame, got it. Apache takes HTTP/2 on its plain port as soon as the module is switched on.

**Cause.** The router read only HTTP/1. For anything else it tried the pages under `localhost` and the site's own names, once a minute.

**Fix.** The router now reads the requests of HTTP/2 too, whether that starts at once or by an upgrade, and judges them as it does those of HTTP/1. It reads on from every preface, so that one in a body cannot hide the real one. A visitor whose frames it loses track of is refused.

TLS cannot be read, so a web server that speaks it needs `--insist`. A program counts as one if it answers in TLS on port 443 or 8443, or on any port if it accepts `http/1.1` in a hello. That also keeps links out of such a server's log, and its certificate from visitors.

**Tried and failed.** Weighed and not built: refusing a hello that names another host (`Host` inside may differ), trying the names in the certificate (a default host may show a page under none of them), and refusing HTTP/2 too (gRPC would stop working). `http2.Framer` does not fit, since it wants whole frames and rejects some that a server may accept.

**Elsewhere.** Other programs under TLS, such as an IRC server, still pass, and get one handshake a minute from the router. A web server on an unusual port that ignores the offer of `http/1.1` passes as one of those; Apache, nginx and lighttpd answer it.

**Cost.** A site that is served by TLS goes dark at the upgrade, until its plain port is published or the member insists. `wick status` and `wick doctor` say why.

**Test.** `program.TestAPrivatePageIsJudgedInHTTP2`, `serve.TestNoPageAnswersARequestThatTheRouterHasNotRead`, `program.TestAWebServerUnderTLSNeedsInsisting` and `program.TestOtherProgramsMaySpeakTLS`. The first and the third fail without the fix.
