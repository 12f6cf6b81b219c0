# corrected-document-becomes-a-second-page

State: fixed. Rank 2. Harm: wrong answer.

A corrected document became a second page, so readers kept getting the old text, and a document that had its page still counted as waiting.

**Found by.** An independent test of the home page in Chromium, by a model.

**Cause.** The button replaced no file, and nothing tied a page to its document.

**Fix.** If the folder has another page of that name, the preview offers to replace it. The earlier text stays as `NAME.md.bak`, which is never published, since the member may have edited it. A document does not wait while a page of its name, with or without its authors', is no older.

**Cost.** Each replacement leaves one more file in the folder.

**Tried and failed.** The commits have no other attempt.

**Test.** `e2e.TestACorrectedDocumentReplacesItsPageAndWaitsNoLonger`, in Chromium and Firefox. It also shows that inflected names are pointed out.
