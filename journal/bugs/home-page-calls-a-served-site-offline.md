# home-page-calls-a-served-site-offline

State: fixed. Rank 1. Harm: wrong answer.

When a site's folder was moved away, its card said that readers get nothing, while a second router gave them every page.

**Found by.** An independent test of the home page in Chromium, by a model.

**Cause.** The card and its banner spoke of the site, and knew only of this router.

**Fix.** A card that is not healthy names the second routers at which the links still work, and how to withdraw the site. Its state says "on this computer", and the banner says that this router cannot serve it.
An inbox's second router was likewise called "not published". Its card now says that it takes deliveries, and warns of those before it stops.

**Cost.** None.

**Tried and failed.** The first form also said that the links work while the second router was off, as an independent test of it, by a model, found. The card now tells the two apart.

**Test.** `homepage.TestACardSaysWhoStillServesASite` and `homepage.TestAnInboxsSecondRouterIsNotShownAsDead`.
