# home-page-says-an-absent-router-serves

State: fixed. Rank 3. Harm: wrong answer.

A card said that the links work at a second router which was off. No release had this.

**Found by.** An independent test of the first fix of [home-page-calls-a-served-site-offline](home-page-calls-a-served-site-offline.md), by a model, on real routers. That entry has what was tried, and the cost.

**Cause.** It asked only whether that router had joined.

**Fix.** It also asks whether that is heard from.

**Test.** `homepage.TestACardSaysWhoStillServesASite`.
