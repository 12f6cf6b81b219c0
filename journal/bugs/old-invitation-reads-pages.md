# old-invitation-reads-pages

State: fixed. Rank 3. Harm: exposure.

If a disk of 0.6.0 was upgraded in place of a later one that had invited a second router, that invitation could read an unlisted site's pages, although it is no reader's link. No release had this.

**Found by.** The design of [the common pass](../common-pass.md).

**Cause.** An invitation of 0.6.0 has the secret that the common pass is made from. An upgrade gave that pass to a block which had invited nobody, and a disk from before the first invitation cannot know of it.
The invitation then got the answer to any request that travels with a first hello, for as long as no link of the site was stopped.

**Fix.** No unlisted block of an earlier release has the common pass. Its first pages take two round trips, as in 0.6.0, until `wick rekey NAME --new-links`.
An inner gate for each such block would keep an unknown invitation from the pass, but a reader's first visit would spend the saved trip on its key list. That was not built.

**Test.** `home.TestADiskFromBeforeAnInvitationIsUpgradedWithoutTheCommonPass`.

**A second way, found by review.** An old disk on which the site was still public could unlist it without news, and so take the secret for unused. It kept the common pass even after it had heard of the later claim.
It now gives that pass up then. The test is `home.TestAnOldDiskThatUnlistsABlockAgainHasNoCommonPassOnceItHearsOfTheLaterClaim`.
