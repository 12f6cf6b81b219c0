# ssh-forward-names-the-reader

State: fixed. Rank 1. Harm: exposure.

ssh through a forward told the site your login name and public keys.

**Found by.** A review of the manual against the program, by a model. The manual and the help said not to, but `wick forward add` took port 22 without a word.

**Cause.** ssh sees only `localhost`, so the recipe's guard for `*.wick` does not apply. All that follows ssh's banner is encrypted, so the router cannot take the name out.

**Fix.** The router resets any connection through a forward that begins with `SSH-`, on any port, and `wick status` says why. Only a forward that was added with `--ssh`, or with a yes at a terminal, lets it through. Without either, `wick forward add` refuses port 22.

**Tried and failed.** First the command only warned, and then it asked for a yes at a terminal. Scripts, other ports and existing forwards went on as before.
Refusing ssh on every forward, with no way to allow it, was built next. `e2e.TestSSH` then failed: ssh with settings of its own is safe through a forward, and works with 0.7.0.

**Not chosen.** Giving existing forwards to port 22 that word by themselves. Their members have never been asked, and the manual of 0.7.0 said not to use a forward for ssh.

**Cost.** Whoever uses a forward for ssh must add it again with `--ssh`. The router cannot see which settings ssh then has. `state.json` has one more field.

**Elsewhere.** By the proxy and `wick tun`, ssh is given a name that ends in `.wick`, so the recipe's guard applies.

**Test.** `e2e.TestAForwardCarriesNoSSHOnAnyPortUnasked`, `cli.TestNoScriptForwardsSSHUnawares` and `cli.TestAForwardForSSHTakesTheMembersYes`.
