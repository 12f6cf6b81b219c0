# revoked-reader-can-look-for-the-owner

State: fixed. Rank 3. Harm: exposure.

A reader whose link was revoked gets no page, but with observers can still look for the owner as at a public site, and can at times tell whether the site is up. Only `wick rekey --new-links` ends that.

**Found by.** The project's own notes on an earlier release.

**Cause.** A revoked link keeps the block's secret, so its hello passes the heralds and crosses the owner's leg. Its retries can also delay the test that finds a dropping guard.

**Tried and failed.** [Lists at the gate](../revoking.md#what-a-revoked-reader-could-still-do) let doors count the readers, or shut out those of older releases. A gate key that changes with each revocation, and that good readers get when they visit, was argued and not built.
A good reader who has not visited since shows a herald just what the revoked one does. So either the old key still leads to the owner, or that reader's link stops working, which is what `--new-links` does.

**Fix.** That reader can fetch the new key from the herald. An [inner gate](../inner-gates.md) has a key that is wrapped for each good link.

**Test.** `node.TestARevokedLinksHelloGoesNoFurtherThanAHerald`.
