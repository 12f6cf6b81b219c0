# old-invitation-reads-pages

State: open. Rank 3. Harm: exposure.

If a disk of 0.6.0 is upgraded in place of a later one that has invited a second router, that invitation can read an unlisted site's pages, although it is no reader's link. `wick rekey NAME --new-links` ends that.

**Found by.** The design of [the common pass](../common-pass.md).

**Cause.** An invitation of 0.6.0 has the secret that the common pass is made from. So an upgrade gives that pass only to a block which has invited nobody, and a disk from before the first invitation cannot know of it.
The invitation then gets the answer to any request that travels with a first hello, for as long as no link of the site is stopped.

**What would end it.** No common pass for any block of an earlier release. Each first page of those would then take two round trips, until all of its readers had new links.

**Test.** `home.TestADiskFromBeforeAnInvitationIsUpgradedWithoutTheCommonPass`, which is expected to fail.
