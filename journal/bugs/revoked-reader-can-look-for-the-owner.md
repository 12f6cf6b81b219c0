# revoked-reader-can-look-for-the-owner

State: open. Rank 3. Harm: exposure.

A reader whose link was revoked gets no page, but with observers can still look for the owner as at a public site, and can at times tell whether the site is up. Only `wick rekey --new-links` ends that.

**Found by.** The project's own notes on an earlier release.

**Cause.** A revoked link keeps the block's secret, so its hello passes the heralds and crosses the owner's leg. Its retries can also delay the test that finds a dropping guard.

**Tried and failed.** Nothing new. [Lists at the gate](../revoking.md#what-a-revoked-reader-could-still-do) let doors count the readers, or shut out those of older releases.

**What to try.** A gate key that changes with each revocation, and that a holder hands to good readers when they visit.

**Test.** `node.TestARevokedLinksHelloGoesNoFurtherThanAHerald`, which is expected to fail.
