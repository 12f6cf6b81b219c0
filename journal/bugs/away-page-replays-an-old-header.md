# away-page-replays-an-old-header

State: fixed. Rank 2. Harm: wrong answer.

After `wick browse` had said that a site is away, Firefox showed a blank window in place of a page that it had read before. For two minutes, that address was also asked for with cookies that the browser no longer had.

**Found by.** [An independent check](../check-of-0.7.md), by a model. Release 0.6.0 had no such page.

**Cause.** The gate gives [the page's reload](../long-away.md#the-page) the header of the first request. That had `If-None-Match`, but Firefox had dropped its copy on the 503, and then got a 304. Chromium showed the page.

**Fix.** The reload is never conditional and asks for no range. It has only those of the first request's cookies that the browser still sends.

**Elsewhere.** Nothing else in the gate keeps a request's header. A part that came along is given as 304 only if the request itself names its tag.

**Cost.** Such a page comes in full. If a cookie has been set or changed in those two minutes, one request lacks it.

**Test.** `browser.TestAReloadTellsOfNoCopyOrCookieThatTheBrowserHasLostSince`. In `e2e.TestAWindowSaysThatASiteIsAwayAndShowsItOnceItIsBack`, the browser now reads the page first.
