# old-disk-loses-secret-links

State: fixed. Rank 2. Harm: lost data.

Unless your phrase had gone straight to paper, an old disk lost the secret links of the nicknames, forwards and followed sites that you had added since.

**Found by.** The fix for [old-disk-loses-additions](old-disk-loses-additions.md), by a model.

**Cause.** The sealed copy leaves those links out, since it is promised to let nobody in.

**Fix.** It was [fixed for a member whose phrase was never stored](phrase-brings-back-no-secret-link.md), and called impossible for any other: whoever has the old disk can run the same router, and gets the same answers from friends' routers.
That overlooked the friends themselves. Links are now [boxed for words](../saved-at-a-friend.md#secret-links) that `wick friend unlock` prints at either of two friends', who give them only to a person whom they know.

**Elsewhere.** With no confirmed friend there is nobody to box for, and `wick status` names each lost link. The words go by the router's key, so they open nothing from before a `wick renew`.

**Cost.** A thief of an old disk who also deceives or robs one of those friends reads the later links. Each link takes about 180 bytes more of the copy.

**Tried and failed.** Putting the links into the copy as they are ended the loss. But an old disk then read them with no further secret, and the tests of that promise failed.

**Test.** `home.TestAnOldDiskGetsBackASecretLinkOnlyByAConfirmedFriendsWords` fails without the boxes. `unlock.txtar` has real routers.
