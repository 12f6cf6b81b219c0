# keys-stay-on-the-router

State: open. Rank 2. Harm: exposure.

A site that was begun by a button or a script keeps its keys on the router's disk, so whoever seizes that disk owns the site for good.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/keys.md) but on no list of bugs.

**Cause.** A script has nobody to give a phrase to, and the home page asks for paper only after the site is up.

**Weighed.** To refuse a script without `--keys` or `--phrase` would break every one that follows the manual of 0.7.0. To drop the key would lose the site with the disk. A passphrase that is stored beside it hides nothing.
The button could first show the words and have them typed back, as a terminal does. That was not built.

**Test.** `e2e.TestASiteThatAScriptBeginsLeavesNoKeyOnTheRouter` is expected to fail.
