# phrase-brings-back-no-secret-link

State: fixed. Rank 2. Harm: lost data.

An old disk lost the secret links of later nicknames, forwards and followed sites, although its member had a secret on paper that could have kept them.

**Found by.** A review of [old-disk-loses-secret-links](old-disk-loses-secret-links.md), by a model.

**Cause.** The sealed copy left all such links out, since the thief of an old disk can read it.

**Fix.** A phrase that goes straight to paper, as at the first `wick publish` in a terminal, leaves a public key in the state. Each secret link travels in a NaCl sealed box for that key. An old disk keeps the boxes, and `wick status` asks for `wick keys recover --links`, which stores no key. A plain `wick keys recover` opens them too.

**Tried and failed.** Nothing.

**Elsewhere.** Once that phrase is stored, as by a plain recovery, nothing more is boxed for it. Such members, and those without a phrase, [still lose the links](old-disk-loses-secret-links.md).

**Cost.** Each such item is about 110 bytes longer.

**Test.** `home.TestAPhraseThatWasNeverStoredBringsSecretLinksBack` and `cli.TestWordsOnPaperOutlastAKill` fail without the fix. In one run on real routers, the nickname returned and opened its site, and no key was stored.
