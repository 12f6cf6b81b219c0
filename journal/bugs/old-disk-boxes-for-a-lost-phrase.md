# old-disk-boxes-for-a-lost-phrase

State: fixed. Rank 3. Harm: lost data.

A disk from before `wick keys remove --new` locked secret links for the phrase that was lost.

**Found by.** The model that fixed [new-phrase-opens-no-secret-link](new-phrase-opens-no-secret-link.md), by reading that fix.

**Cause.** That disk knew only the earlier phrase, and the sealed copy said nothing of a new one.

**Fix.** A new phrase counts as a removal of keys, whose item has four bytes of the phrase's public key. An old disk that finds another there ceases to use its own, locks links for friends' words, and says so.

**Not chosen.** Sending the whole key, for the old disk to use. A thief of the disk could make such an item for a key of his own.

**Cost.** Until `wick keys remove --new` is repeated on that disk, its links return by friends' words and not by a phrase.

**Test.** `home.TestAnOldDiskBoxesNoLinkForAPhraseThatWasReplaced`.
