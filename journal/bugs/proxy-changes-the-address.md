# proxy-changes-the-address

State: fixed. Rank 3. Harm: wrong answer.

The HTTP proxy and `wick browse` answered 400 to an address with a stray percent sign, such as `/wiki/100%_cotton`, which passes by SOCKS5.

**Found by.** An independent test with other people's programs, by a model.

**Cause.** `net/http` parses each target, and refuses that one before any handler runs.

**Fix.** `server.ServeProxy` escapes such signs for `net/http` alone, and gives the handler the target as it was sent.

**Tried and failed.** The finder also saw `/search?` arrive as `/search`, and blamed the proxy. A plain socket in the proxy's place showed that curl 7.88 drops the question mark itself. With `--request-target` it arrives.

**Elsewhere.** A nickname's redirect and its page wrote the address anew, and so did the gate's own requests for a page's parts. A `Referer` with a stray sign was dropped, such a request began a new visit, and the home page searched for such an address. All now pass the text on, and read it with `message.ParseAddress`.

**Cost.** The proxy reads a request's first line ahead, so a later request on a connection may take two minutes over that line, in place of 30 s.

**Test.** `proxy.TestAnAddressReachesTheSiteAsItWasSent` and `browser.TestTheGatePassesAnAddressAsItWasSent`.
