# old-disk-ends-boxing-of-secret-links

State: fixed. Rank 3. Harm: lost data.

After a disk from before the phrase had been put back, a second old disk lost the secret links of later nicknames, although the phrase had never been stored.

**Found by.** An independent test of keys and links, by a model. It showed in 3 of 3 runs.

**Cause.** The public key for which [links are boxed](phrase-brings-back-no-secret-link.md) was stored only as the phrase was made.

**Fix.** If `wick keys recover --links` opens a box, a later disk has trusted that phrase. This one then does too, unless it has ever stored a phrase.

**Tried and failed.** Nothing. The key cannot simply travel in the sealed copy, since the thief of an old disk could put its own there.

**Elsewhere.** If no box waits, nothing shows that the phrase was never stored, so [such links are still lost](old-disk-loses-secret-links.md).

**Cost.** If the later disk stored the phrase and no friend heard of that, links are boxed for a phrase that its thief has.

**Test.** `home.TestADiskFromBeforeThePhraseBoxesLinksOnceItHasOpenedOne` fails without the fix. The finder's script passed once with its trigger and once without.
