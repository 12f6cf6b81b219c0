# own-link-is-shown-in-a-pdf

State: fixed. Rank 2. Harm: exposure.

A PDF that showed your site's secret link as plain words was served, so a reader whom you revoked could keep that link.

**Found by.** An independent test of [the fix for other files](built-site-hands-out-the-main-link.md), by a model, in 2 of 2 runs. A link that can be clicked was found.

**Cause.** A PDF's words are numbers in a font, and wick read only its properties and objects.

**Fix.** The package `pdftext` [reads them](../names-in-files.md#the-words-of-a-pdf). A link is found also if a line's end, a hyphen or a tag cuts it, in any text.

**Wrong guess.** The first form missed the link in the PDFs that Chromium printed: "fl" had become one letter.

**What it does not do.** A picture of a link is not read. A PDF that cannot be read is held back, and is the member's to allow.

**Cost.** That of [reading PDFs](names-that-no-pattern-finds.md): a larger program, and about six times the time for each.

**Test.** `folder.TestNoPDFShowsItsOwnSitesLink`, `metadata.TestWhatAPrintedPDFShowsIsFound` and `metadata.TestALinkIsFoundHoweverItIsCutOrPacked`.
