# withdrawn-invitation-sees-the-site-up

State: fixed. Rank 3. Harm: exposure.

Somebody whose invitation to be a second router was withdrawn could tell whether the unlisted site was up, and make its owner test its guard. No release had this.

**Found by.** The model that [took passes out of hellos](seizure-reads-link-and-path.md), which caused it.

**Cause.** A holder asks for the pass of any hello that has the site's secret and has passed its gates. A site had an inner gate only while it had a revoked or paused link.

**Fix.** A site remembers the last invitation that it has withdrawn, and counts it as revoked.

**Cost.** Such a site has [an inner gate](../inner-gates.md) from then on. By a reading of the code, a site that is recovered from its phrase forgets the withdrawal, and a second router knows of it only once it has met the first.

**Test.** `home.TestAnInnerGateStopsPausedAndWithdrawnInvitations`. `node.TestARevokedLinksHelloGoesNoFurtherThanAHerald` has the gate.
