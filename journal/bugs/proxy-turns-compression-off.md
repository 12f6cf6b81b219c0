# proxy-turns-compression-off

State: fixed. Rank 3. Harm: availability.

A page from nginx was 2.5 times as large by the HTTP proxy and `wick browse` as by SOCKS5.

**Found by.** An independent test with other people's programs, by a model.

**Cause.** The proxy added `Via`, and nginx compresses nothing for a proxy.

**Fix.** Requests have no `Via`. That also keeps from the site which way in its reader uses.

**Test.** `proxy.TestEachRequestGoesToTheHostInItsAddress`.
