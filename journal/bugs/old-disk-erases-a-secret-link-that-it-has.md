# old-disk-erases-a-secret-link-that-it-has

State: fixed. Rank 3. Harm: lost data.

If a secret link had since been given another nickname, an old disk dropped the old one and could not bring back the new one. No release had this.

**Found by.** An independent test of this release's fixes, by a model, on real routers.

**Cause.** A notice erased the link, and the sealed copy did not show that the later nickname had the same.

**Fix.** The copy has a hash in place of each secret link, and an old disk keeps the link of what a notice has ended. A nickname, forward or followed site gets any link that the disk has.

**Cost.** A removed link stays on an old disk for 30 more days.

**Test.** `home.TestAnOldDiskKeepsASecretLinkThatWasGivenAnotherName`.
