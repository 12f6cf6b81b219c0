# paper-revives-revoked-link-of-upgraded-block

State: fixed. Rank 1. Harm: exposure.

For a block that was claimed under 0.2, recovery from paper gave a reader their revoked link again, and refused their good one.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After the recipe for a lost laptop, `link add` printed the link that had leaked, and it opened the site.

**Cause.** The links derived from the block key, but the notice of a revocation derived from the serving key, which was lost with the router.

**Fix.** Such a revocation gives a second notice, from the key that makes the links. Every holder listens for both.

**Tried and failed.** Nothing.

**Elsewhere.** `link add --link` sees the revocation too. A router that is upgraded gives the second notice for its earlier revocations. One that was lost before the upgrade never does.

**Cost.** Two notices for each revocation at such a block, until it is rekeyed.

**Test.** `home.TestPaperRevivesNoRevokedLinkOfAnUpgradedBlock`, which fails with the fix taken out. The finder's script passed with and without its trigger, in two runs of each.
