# old-disk-loses-secret-links

State: open. Rank 2. Harm: lost data.

Unless your phrase went straight to paper with this release, an old disk loses the secret links of the nicknames, forwards and followed sites that you have added since. `wick status` names each, so that you can ask for it again.

**Found by.** The fix for [old-disk-loses-additions](old-disk-loses-additions.md), by a model.

**Cause.** The sealed copy leaves those links out, since it is promised to let nobody in.

**Fix.** It is [fixed for a member whose phrase was never stored](phrase-brings-back-no-secret-link.md), and none is possible for any other. All that such a member's router can prove or decrypt is on some old disk. Whoever has that disk can run the same router, and friends then receive the same packets and give the same answers. So any way that returns a link to the member also gives it to that thief. An earlier release did not note whether its phrase was ever stored, so that counts as stored. So does a phrase that is newer than the disk, [until it opens a box there](old-disk-ends-boxing-of-secret-links.md).

**Tried and failed.** Putting the links into the copy as they are ended the loss. But an old disk then read them with no further secret, and the tests of that promise failed.

**Test.** `home.TestAnOldDiskGetsBackASecretLink`, which is expected to fail.
