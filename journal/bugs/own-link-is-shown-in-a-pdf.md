# own-link-is-shown-in-a-pdf

State: open. Rank 2. Harm: exposure.

A PDF that shows your site's secret link as plain words is served, so a reader whom you revoke can keep that link.

**Found by.** An independent test of [the fix for other files](built-site-hands-out-the-main-link.md), by a model, in 2 of 2 runs. A link that can be clicked is found.

**Cause.** A PDF's words are numbers in a font, and wick reads only its properties and objects.

**Tried and failed.** Nothing was built. It takes a parser of PDF pages and fonts.

**Test.** `folder.TestNoPDFShowsItsOwnSitesLink` is expected to fail.
