# second-undated-unlisting-takes-a-site-back

State: fixed. Rank 1. Harm: exposure.

After a site was unlisted on its stopped router, the same command on a starting router from an earlier backup took the site back.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [The fix for a site that has moved](unlisting-before-catch-up-takes-a-site-back.md) left both claims undated, and one from a backup counts further.

**Fix.** The command [waits for news](undated-unlisting-loses-to-an-earlier-rekey.md), and then signs nothing. [Two stopped routers still race](two-blind-unlistings-take-a-site-back.md).

**Cost.** As there.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnUnlistingWaitsForAFriendThatIsLate`.
