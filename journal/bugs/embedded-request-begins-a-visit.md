# embedded-request-begins-a-visit

State: fixed. Rank 3. Harm: exposure.

Outside `wick browse`, a site could tie a request that another site had embedded to the reader's own pages.

**Found by.** [An independent test of the one round trip](../round-trip-lesser-finds.md), by a model.

**Cause.** Such a request continued no visit, but began one, which the reader's next pages continued. And only a `User-Agent` that began with `Mozilla/` counted as a browser's.

**Fix.** Such a request, like a TLS connection, is now part of no visit. Any client that sends `Sec-Fetch-Site` counts as a browser.

**Cost.** Outside `wick browse`, a typed address looks like an embedded request. So the first things that its page asks for go by heralds too, and not by a shortcut. This was not timed.

**Test.** `session.TestALaterPageIsNotLinkedToAnEmbeddedRequest` and `hiding.TestAnotherSitesPageCannotTimeAnEarlierVisit`.
