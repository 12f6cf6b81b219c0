# h2c-upgrade-takes-other-sites-requests

State: fixed. Rank 2. Harm: exposure.

A program that offered HTTP/2 to the HTTP proxy, as `curl --http2` does, could send one site its later requests for all others, with their links and the proxy's password.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A site that accepted the offer got the secret link of the next site, and its answer was given as that site's page.

**Cause.** The proxy passed any `Upgrade` on, and joined the two connections after a 101. The client still took the connection for one to its proxy.

**Fix.** `relay.Onward` drops the offers after which a client goes on with requests: HTTP/2, TLS and SPDY.

**Elsewhere.** The browser's gate uses the same function. A stream by `CONNECT` or SOCKS5 belongs to one site, so it may still switch.

**Cost.** Such a program stays with HTTP/1.1.

**Test.** `proxy.TestNoSiteTakesOverAClientsConnectionToTheProxy` fails without the fix. The finder's script passed once with its trigger and once without.
