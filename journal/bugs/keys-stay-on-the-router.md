# keys-stay-on-the-router

State: not shown. Rank 2. Harm: exposure.

A site that was begun by a button or a script keeps its keys on the router's disk, so whoever seizes that disk owns the site for good.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/keys.md) but on no list of bugs.

**Why no test shows it.** The manual states this behaviour, so it is not in doubt. Only the test is missing.
