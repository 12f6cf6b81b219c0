# short-link-loses-its-forms

State: fixed. Rank 2. Harm: availability.

In Chromium, a reader who had opened an unlisted program by a link of 63 letters had each of its forms refused.

**Found by.** An independent test of clients, by a model. It showed in 3 of 3 runs, and in 0 of 2 with the link in 66 letters.

**Cause.** The gate names a form only while the browser has used one origin of a site, and it took a block for a site. The link and its alias, which stands for the 66 letters, counted as two origins.

**Fix.** A site is now what the browser takes for one, since a cookie or the mark proves only that. Each form of a link, the bare name and the alias are counted apart.

**Elsewhere.** That also mends the forms of a program after a visit, by the link, to a folder on another of its ports, and after a link with a final dot or in capitals.
A picture or JSON from another port no longer counts as a second origin, since it can send no form.

**Tried and failed.** Counting only the origins at which a page was opened was not built. A picture in SVG can be opened as a page from the cache, which the gate does not see.

**Cost.** None. Once the browser has had pages from two ports or subdomains under one name, that name's forms [still come unnamed](second-port-leaves-forms-unnamed.md).

**Test.** `browser.TestAFormUnderAnAliasIsNamedHoweverItsLinkWasSpelled` and `browser.TestOnlyWhatMayBeAPageAtAnotherPortLeavesAFormUnnamed`.
