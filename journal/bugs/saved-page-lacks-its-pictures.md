# saved-page-lacks-its-pictures

State: fixed. Rank 2. Harm: wrong answer.

A page of an unlisted program that you saved in Chromium lacked each picture that was not in the cache.

**Found by.** An independent test of clients, by a model. It showed in 3 of 3 runs, and in 0 of 2 with `--show-link`.

**Cause.** Chromium asks for those pictures itself, with neither the pass nor the mark. The gate took that for another site's test of [the alias](../aliases.md).

**Fix.** The request does not show whose it is, but the cache that it uses does: Chromium keeps one apart for each site, and a save uses its page's.
Each page under an alias preloads `/.wick/own`, whose redirect to a secret address then lies in that site's cache alone. The gate redirects a bare request to `/.wick/own`.
If it comes back at the secret address, it gets what it first asked for. A public page's save, and a request for a certificate, find no such redirect, and are broken off as before, whether or not the alias is known.

**Cost.** A page under an alias makes two more requests, which the gate answers itself. A save's requests take turns, and one that fails holds up the next for 5 s.
A page whose own policy forbids pictures from its alias is still saved without them.

**Tried and failed.** Such a request has no `Accept`, so the gate first admitted any GET without one. A page in Chromium 156 was made to ask for an alias in over twenty ways, and `<link rel=search>` had the very bytes of a save.

The extension was then made to mark other sites' requests, which it cannot do for a save's. That is commit 52718711, and it saved pages whole. An independent test of it, by a model, found [two ways round](certificate-reaches-an-alias.md), and it was taken out.

**Weighed, and not built.** A later model read the gate and both leaks.

| Way | What is wrong with it |
| --- | --- |
| Admit such a request only for the alias of the last page that was opened, and never after a TLS tunnel | The gate cannot see which tab is saved. With a public page in one tab and the program opened later in another, saving the first still stores the program's files. A page from an earlier tab still lacks its pictures |
| Answer from what the gate has already passed to that page | The same leak for known addresses, and a lazy picture was never passed |
| Turn `no-store` into `no-cache` for pictures, so that Chromium's cache has them | It admits nothing new, since that cache is kept apart for each site. It does not help a lazy picture |
| Also switch lazy loading off | Chromium has one switch for all sites, so each gallery would be fetched whole over its owner's line |

**Test.** `browser.TestChromiumGetsThePartsOfAPageThatItSaves` and `browser.TestABareRequestWithoutTheSitesCacheReachesNoAlias`.
