# ssh-forward-names-the-reader

State: open. Rank 1. Harm: exposure.

ssh through a forward tells the site your login name and public keys, and only a forward to port 22 that is added at a terminal is refused until you agree.

**Found by.** A review of the manual against the program, by a model. The manual and the help said not to, but `wick forward add` took port 22 without a word.

**Cause.** ssh sees only `localhost`, so the recipe's guard for `*.wick` does not apply. All that follows ssh's banner is encrypted, so the router cannot take the name out.

**Fixed so far.** At a terminal the command says the harm, and adds nothing unless the member says yes.

**Tried and failed.** Refusing scripts too was not built. A script that names settings of its own with `ssh -F` is safe, works with 0.7.0, and looks the same to the router.

**What to try.** Let a forward refuse any connection that begins with `SSH-`, on any port, unless the forward has a stored word that allows it. Existing forwards to port 22 would get that word.

**Test.** `cli.TestAForwardForSSHTakesTheMembersYes`, and `cli.TestNoScriptForwardsSSHUnawares`, which is expected to fail.
