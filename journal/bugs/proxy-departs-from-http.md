# proxy-departs-from-http

State: fixed. Rank 2. Harm: wrong answer.

The HTTP proxy reset a client that half-closed behind its request, passed on some fields that concern one connection, and gave 502 for some lawful answers.

**Found by.** The project's own reading of RFC 9110 and 9112. It was a documented limit.

**How it showed.** As a table of departures in the description of the proxy's protocols.

**Cause.** All three are how `net/http` serves requests and reads answers.

**Fix.** In [one exchange](../one-exchange.md), a half-close is passed on, and `relay.readAnswer` reads answers itself. Empty lines between requests are skipped.

**Tried and failed.** Nothing.

**Elsewhere.** Two departures remain, both plain refusals by `net/http`: 400 for an empty line before a connection's first request, and 431 in place of 414.

**Cost.** A parser of our own for an answer's first line and length, which `proxy.FuzzSite` covers.

**Test.** `proxy.TestAnswersReachTheClientAsTheyMust`, `proxy.TestEmptyLinesBetweenRequestsAreSkipped` and the play "a half-close" of `daemon.TestEveryWayInBehavesAsADirectConnection`. All fail on 0.3.1.
