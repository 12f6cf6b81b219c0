# away-page-sticks-at-a-heading

State: fixed. Rank 2. Harm: crash or hang.

In Chromium, an address with a fragment stayed at "This page keeps trying" after its site had returned.

**Found by.** An independent test of clients and browsers, by a model.

**Cause.** `Refresh: 1` has no address, and Chromium takes that for a jump within the page if there is a fragment.

**Fix.** The refresh names the page's path.

**Cost.** The page opens at its top, in Firefox too, since a proxy never learns the fragment.

**Tried and failed.** The first form let Go spell the path anew. An independent test of it, by a model, put a bar in a path. Firefox's reload then had another address, passed for a first request, and brought a `SameSite=Strict` cookie to a request that another site had caused.

**Test.** `browser.TestAWindowIsToldThatASiteIsAwayAndAsksAgainAsItFirstDid` and `browser.TestAWaitingPageKeepsItsAddressAsTheBrowserSpeltIt`.
