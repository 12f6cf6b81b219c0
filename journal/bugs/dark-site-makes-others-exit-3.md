# dark-site-makes-others-exit-3

State: fixed. Rank 3. Harm: availability.

While a revocation at a site with `--stay-dark` waited, one at another site exited with 3 and said that the mesh had not been told, although it had.

**Found by.** The fix of [dark-notices-hold-up-a-revocation](dark-notices-hold-up-a-revocation.md), by a model.

**Cause.** A command that takes something back waited for all of the router's notices.

**Fix.** A command no longer waits for the notices that `--stay-dark` holds back, if those are surely not its own: the links of sites that it does not concern, and earlier withdrawals.

**Elsewhere.** `wick friend remove` had the same fault, and has the same fix. A closed port's notice names no site, so on a router with a dark site it really waits, and its command rightly says so.

**Cost.** None.

**Tried and failed.** Nothing. Any other command that may repeat an earlier one still waits for all notices, since to report success too soon would be worse.

**Test.** `e2e.TestARevocationSucceedsBesideOneThatADarkSiteHoldsBack` failed before.
