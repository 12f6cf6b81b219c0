# saved-page-lacks-its-pictures

State: fixed. Rank 2. Harm: wrong answer.

A page of an unlisted program that you saved in Chromium lacked each picture that was not in the cache.

**Found by.** An independent test of clients, by a model. It showed in 3 of 3 runs, and in 0 of 2 with `--show-link`.

**Cause.** Chromium asks for those pictures itself, with neither the pass nor the mark. The gate took that for another site's test of [the alias](../aliases.md).

**Fix.** The request does not show whose it is, so the extension tells the gate which page is being saved: Chromium lists a save among its downloads.
Only that page's alias takes such requests, and only until the save ends. A request waits up to 5 s for that news, whether or not its alias is known.

**Cost.** The extension now has six lines of code, and may see the browser's downloads. [Where it does not run](saved-page-needs-the-extension.md), nothing has changed.

**Built, and lost.** Commit 7afbae0a had each page preload a redirect to a secret address, which only its site's cache would hold, and sent each bare request by way of that. It saved pages whole.
But a public page's save got an alias's files too, in 1 of 1 runs: a save uses the cache of each part's own site, whichever page is saved. So such a save also stores what that cache has of an alias, with no request.

**Tried and failed.** Such a request has no `Accept`, so the gate first admitted any GET without one. A page in Chromium 156 was made to ask for an alias in over twenty ways, and `<link rel=search>` had the very bytes of a save.

The extension was then made to mark other sites' requests, which it cannot do for a save's. That is commit 52718711, and it saved pages whole. An independent test of it, by a model, found [two ways round](certificate-reaches-an-alias.md), and it was taken out.

**Weighed, and not built.** A later model read the gate and both leaks.

| Way | What is wrong with it |
| --- | --- |
| Admit such a request only for the alias of the last page that was opened, and never after a TLS tunnel | The gate cannot see which tab is saved. With a public page in one tab and the program opened later in another, saving the first still stores the program's files. A page from an earlier tab still lacks its pictures |
| Answer from what the gate has already passed to that page | The same leak for known addresses, and a lazy picture was never passed |
| Turn `no-store` into `no-cache` for pictures, so that Chromium's cache has them | It admits no request. It does not help a lazy picture |
| Also switch lazy loading off | Chromium has one switch for all sites, so each gallery would be fetched whole over its owner's line |

**Test.** `browser.TestChromiumGetsThePartsOfAPageThatItSaves` and `browser.TestNoOtherSaveReachesAnAlias`.
