# chrome-saves-a-page-without-pictures

State: open. Rank 3. Harm: wrong answer.

Google Chrome, and a Chromium in which only private windows have been used, save an unlisted program's page without the pictures that are not in the cache.

**Found by.** Reading, while [the same fault](saved-page-lacks-its-pictures.md) was fixed in Chromium. Google's build was not tried.

**Cause.** The gate admits a save's requests only once it has seen wick's extension at work, which Google's builds and private windows do not load.

**Tried and failed.** Admitting them without the extension. Another site's page could then test for an alias by `<link rel=search>`, whose request has the same bytes.

**Test.** `browser.TestAPageIsSavedWholeWithoutTheExtension`, which is expected to fail.
