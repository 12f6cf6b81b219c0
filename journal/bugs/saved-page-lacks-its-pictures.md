# saved-page-lacks-its-pictures

State: open. Rank 2. Harm: wrong answer.

A page of an unlisted program that you save in Chromium lacks each picture that is not in the cache.

**Found by.** An independent test of clients, by a model. It showed in 3 of 3 runs, and in 0 of 2 with `--show-link`.

**Cause.** Chromium asks for those pictures itself, with neither the pass nor the mark. The gate takes that for another site's test of [the alias](../aliases.md).

**Tried and failed.** Such a request has no `Accept`, so the gate first admitted any GET without one. A page in Chromium 156 was made to ask for an alias in over twenty ways, and `<link rel=search>` had the very bytes of a save.

The extension was then made to mark other sites' requests, which it cannot do for a save's. That is commit 52718711, and it saved pages whole. An independent test of it, by a model, found [two ways round](certificate-reaches-an-alias.md), and it was taken out.

**What to try.** Admit such a request only for the alias of the last page that the gate has served, and never once a TLS tunnel has been admitted.

**Test.** `browser.TestChromiumGetsThePartsOfAPageThatItSaves` is expected to fail.
