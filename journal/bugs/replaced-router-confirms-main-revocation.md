# replaced-router-confirms-main-revocation

State: fixed. Rank 1. Harm: wrong answer.

On a router that a site had left, `wick link remove` could report success although the link still opened the site.

**Found by.** An independent test of keys and links, by a model.

**How it showed.** A site was moved and given new links. The old router confirmed the revocation of the main link in 3 of 3 runs. If it had given the site up first, it confirmed that of a reader's too.

**Cause.** The [check for a newer claim](superseded-router-confirms-revocation.md) ran only if a site had lost a port, a reader or a holder. It also went by the site's standing, which never changes once the site is given up.

**Fix.** A changed main link counts as well. For a site that is given up, the command asks the router for the mesh's claim, and for the notice that ends the links.

**Tried and failed.** Nothing.

**Elsewhere.** `unpublish` and `unserve` on a given-up site go through the same check. `link add` refused already.

**Cost.** These commands exit with 1 on the old router even if the move has kept the links, so that the revocation works.

**Test.** `e2e.TestARouterThatASiteHasLeftConfirmsNoRevocation` fails without the fix. The finder's script passed once with its trigger and once without.
