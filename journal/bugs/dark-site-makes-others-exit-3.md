# dark-site-makes-others-exit-3

State: open. Rank 3. Harm: availability.

While a revocation at a dark site waits, one at a site with `--stay-dark=false` exits with 3 and says that the mesh has not been told, although it has.

**Found by.** The fix of [dark-notices-hold-up-a-revocation](dark-notices-hold-up-a-revocation.md), by a model.

**Cause.** A command that takes something back waits for all of the router's notices.

**Fix.** None yet. `wick status` says rightly which site's notices wait.

**Cost.** None.

**Tried and failed.** Nothing, for lack of time. The command would have to know which notices its own change depends on, also those of an earlier run. A mistake there would report success too soon, which is worse.

**Test.** `e2e.TestARevocationSucceedsBesideOneThatADarkSiteHoldsBack`, which is expected to fail.
