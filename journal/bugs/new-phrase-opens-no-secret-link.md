# new-phrase-opens-no-secret-link

State: fixed. Rank 2. Harm: lost data.

After `wick keys remove --new`, secret links were still boxed for the lost phrase, so nothing brought them back to an old disk.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A phrase was trusted for the boxes only on a router that had never had one.

**Fix.** Any phrase that goes to paper without having been stored takes the earlier one's place. If the new one goes to a file, links are boxed for friends' words.

**Elsewhere.** A disk from before the new phrase has [its own entry](old-disk-boxes-for-a-lost-phrase.md).

**Cost.** None.

**Test.** `cli.TestSecretLinksAreBoxedForTheNewestPhrase`.
