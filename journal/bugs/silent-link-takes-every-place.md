# silent-link-takes-every-place

State: fixed. Rank 2. Harm: availability.

A router that was short of processor time held back and refused pages of working sites, while its member also asked for a site that was off or a link that was revoked.

**Found by.** Reading the audit's plan `followers`, by a model. A reader in it had once refused 15 requests in a full check, and that record is lost. Each of its readers keeps asking by a revoked link, so this is a likely cause of that run, and not a proven one.

**Cause.** A starved router lets only a few connections await their answer. One that gets none keeps its place for 4 s, so two a second took nearly all places. The queue then grew until the router took itself to be swamped.

**Fix.** A link whose connection has outstayed its place counts as silent until one is answered. Silent links together get half the places.
In a model of a minute with five pages a second, a third of them unanswered, 11 good pages were refused before and one waited for 17.3 s. Now none is refused, and the longest wait is 4.1 s.

**Cost.** At a starved router, new connections to a site that was off wait behind those to other silent links.

**Tried and failed.** Nothing else was tried. It was not shown on real routers.

**Test.** `engine.TestASilentLinkDoesNotKeepAStarvedRouterFromOthers` fails without the fix. `engine.TestAnAnswerEndsALinksSilence` covers the way back.
