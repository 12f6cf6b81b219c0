# saved-page-needs-the-extension

State: open. Rank 3. Harm: wrong answer.

In a private window of Chromium, and in Google's own builds, a page of an unlisted program that you save lacks each picture that is not in the cache.

**Found by.** Reading, by a model. It is left from [a wider bug](saved-page-lacks-its-pictures.md), which has what was tried.

**Cause.** Only wick's extension can tell the gate which page is being saved, and it does not run there.

**Test.** `browser.TestAPageIsSavedWholeWithoutTheExtension`, which is expected to fail.
