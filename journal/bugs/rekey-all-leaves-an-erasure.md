# rekey-all-leaves-an-erasure

State: fixed. Rank 2. Harm: lost data.

`wick rekey --all` did not stop a retired second router's erasure if the site was unpublished.

**Found by.** An independent test of the fix of [retired-routers-erasure-cannot-be-stopped](retired-routers-erasure-cannot-be-stopped.md), by a model, on real routers.

**Cause.** To save time, the command asked only for the orders of sites that publish a folder.

**Fix.** It asks for those of every site.

**Cost.** One more request to the router for each site.

**Tried and failed.** Nothing.

**Test.** `e2e.TestWhatBecomesOfAnErasureWhenItsSecondRouterIsShutOff`.
