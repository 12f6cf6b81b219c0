# withdrawn-invitation-sees-the-site-up

State: open. Rank 3. Harm: exposure.

Somebody whose invitation to be a second router was withdrawn can tell whether the unlisted site is up, and make its owner test its guard. They get no page and learn of no port. That ends once the site has revoked any link.

**Found by.** The model that [took passes out of hellos](seizure-reads-link-and-path.md), which caused it.

**Cause.** A holder asks for the pass of any hello that has the site's secret and has passed its gates. A site has an inner gate only while it has a revoked or paused link, and it keeps no list of withdrawn invitations. [A site with too many links](inner-gate-vanishes.md) has none either.

**What to try.** Keep withdrawn invitations among the revoked links. A gate at every site would cost each reader a trip to a herald every hour, and show heralds when links are added.

**Test.** `node.TestALinkThatWasNeverGoodDoesNotLearnThatTheSiteIsUp`, which is expected to fail.
