# part-of-a-link-reads-pages

State: fixed. Rank 2. Harm: exposure.

While a site had revoked no link, the first 47 letters of any of its links were enough to read its pages, as from an address that a screenshot had cut off.

**Found by.** The check **invited** in the audit's plan `rough`, as soon as slot keys were on. A `GET` with the true secret and a wrong pass reached the program. Before that it held only for the front page, which the audit does not fetch. No release has it.

**Cause.** The [common pass](../common-pass.md) is made from the secret alone while no link is stopped, and a link had the secret before its pass.

**Fix.** A printed link has its secret [veiled by its pass](../common-pass.md#a-part-of-a-link). Blocks whose links were printed in the short form have no common pass.

**Test.** `claim.TestALinkWhosePassIsGuessedHasAnotherSecret`.
