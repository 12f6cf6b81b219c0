# two-blind-unlistings-take-a-site-back

State: fixed. Rank 3. Harm: exposure.

If you unlisted a public site on its router and later on one from an earlier backup, each time with no friend in reach, the latter took the site over with its old ports.

**Found by.** It is the rest of [second-undated-unlisting-takes-a-site-back](second-undated-unlisting-takes-a-site-back.md).

**Cause.** Neither claim is dated, and neither router knows of the other's.

**Fix.** Such a claim [stays on its disk](../unchecked-routers.md) until the router has caught up. If another router has signed one meanwhile, it is never posted, and the site counts as superseded here.

**Elsewhere.** If the router from the backup catches up first, it has the site, just as if it had unlisted that with news. The other then steps down.
A backup that is made meanwhile has [its own entry](backup-has-an-unposted-claim.md).

**Cost.** `state.json` has a further key. The site is not served while that cannot be written.

**Tried and failed.** Dating such claims by the clock is how it was, and [took back every site that had moved](unlisting-before-catch-up-takes-a-site-back.md). Insisting on news, as a rekey does, left the site unshut while no friend was up.

**Test.** `e2e.TestTheSecondOfTwoUnlistingsWithoutNewsTakesNoSiteBack` fails without the fix.
