# away-page-changes-the-address

State: fixed. Rank 2. Harm: exposure.

In Firefox, a waiting page's reload had another address, and brought a cookie to another site's request. No release had this.

**Found by.** An independent test of the first fix of [away-page-sticks-at-a-heading](away-page-sticks-at-a-heading.md), by a model, on real routers. That entry has what was tried, and the cost.

**Cause.** The refresh spelt the path anew.

**Fix.** It keeps the browser's spelling.

**Test.** `browser.TestAWaitingPageKeepsItsAddressAsTheBrowserSpeltIt`.
