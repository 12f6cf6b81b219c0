# two-blind-unlistings-take-a-site-back

State: open. Rank 3. Harm: exposure.

If you unlist a public site on its router and later on one from an earlier backup, each time with no friend in reach, the latter takes the site over with its old ports.

**Found by.** It is the rest of [second-undated-unlisting-takes-a-site-back](second-undated-unlisting-takes-a-site-back.md).

**Cause.** Neither claim is dated, and neither router knows of the other's.

**Fix.** None while a stopped router can unlist: it cannot tell whether it or the other is the outdated one.

**Cost.** None.

**Tried and failed.** Dating such claims by the clock is how it was, and [took back every site that had moved](unlisting-before-catch-up-takes-a-site-back.md). Insisting on news, as a rekey does, left the site unshut while no friend was up.

**Test.** `e2e.TestTheSecondOfTwoUnlistingsWithoutNewsTakesNoSiteBack`, which is expected to fail.
