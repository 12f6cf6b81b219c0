# saved-page-lacks-its-pictures

State: fixed. Rank 2. Harm: wrong answer.

A page of an unlisted program that a reader saved in Chromium lacked each picture that was not in the cache.

**Found by.** An independent test of clients, by a model. It showed in 3 of 3 runs, and in 0 of 2 with `--show-link`.

**Cause.** Chromium asks for those pictures itself, with neither the pass nor the mark. The gate took that for another site's test of [the alias](../aliases.md).

**Fix.** Such a request has no `Accept`, so the gate admits a GET that has none, no `Origin`, and no mark of another site. The extension now sets that mark, and the rule holds only once the gate has seen that the extension is loaded.

**Tried and failed.** The lack of `Accept` alone. A page in Chromium 156 was made to ask for an alias in over twenty ways, and one had the very bytes of a save: the fetch of a search engine's description, for `<link rel=search>`. No switch was found that turns it off. But the extension sees that request and not the save's, and a private window makes none.

**Cost.** The rule rests on how Chromium behaves. If a later one lets a page cause another such request, a site could test for aliases of its own links, though it would learn no link. Two tests watch the known ways. In Google's builds, which load no extension, [the pictures are still missing](chrome-saves-a-page-without-pictures.md).

**Test.** `browser.TestChromiumGetsThePartsOfAPageThatItSaves`. `browser.TestNoPageCanPassForTheSavingOfAnother` failed on the first attempt, and `browser.TestNoPageOfAPrivateWindowCanAskWithoutAnAccept` covers the windows that have no extension.
