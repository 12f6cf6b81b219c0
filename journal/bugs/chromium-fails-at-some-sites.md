# chromium-fails-at-some-sites

State: open. Rank 3. Harm: availability.

In Google Chrome, and at times in Chromium, a site may refuse a form that has no cookie, often the one to log in. A change of your address breaks pages under `https://`, and waiting requests if the proxy has a password.

**Found by.** The project's own notes on an earlier release.

**Cause.** With referrers off, Chromium says `Origin: null` for every form, and only a cookie or the mark of wick's extension proves whose it is. Google's builds and private windows load no extension, and the mark stops counting once a site has redirected another's form or the browser has asked a site for TLS. It also ends HTTP/2 connections when an address changes.

**Tried and failed.** Nothing new. [Four other ways](../public-sites-and-forms.md) leak a link, or let any page post in its reader's name. Without a cookie or the mark, a site's own form and another's reach the gate as the same bytes, so no rule there can name one and not the other.

**What to try.** Run Chromium in a network namespace, where no address changes.

**Test.** `browser.TestASitesOwnFormIsNamedWithoutACookieOrTheExtension`, which is expected to fail. The change of address has no such test.
