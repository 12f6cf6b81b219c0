# old-disk-loses-secret-links

State: open. Rank 2. Harm: lost data.

An old disk loses the secret links of the nicknames, forwards and followed sites that you have added since. `wick status` names each, so that you can ask for it again.

**Found by.** The fix for [old-disk-loses-additions](old-disk-loses-additions.md), by a model.

**Cause.** The sealed copy leaves those links out. The member and the thief of an old disk have the same bytes, so friends give both the same, and the copy is promised to let nobody in.

**Fix.** None is possible without a secret that no disk has. The phrase is such a secret only for a member who has one and has never stored it. Sealing links to its public key was not built.

**Test.** `home.TestAnOldDiskGetsBackASecretLink`, which is expected to fail.
