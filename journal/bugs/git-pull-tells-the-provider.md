# git-pull-tells-the-provider

State: fixed. Rank 2. Harm: exposure.

After the `git clone` that the manual showed, the first `git pull` asked the provider's name server for the site's name.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A stand-in for the provider heard `library.wick`.

**Cause.** The manual put `-c` before `clone`, where it holds for one command.

**Fix.** It stands after `clone`, which stores it. An earlier clone needs `git config http.proxy socks5h://127.0.0.1:7466`.

**Elsewhere.** The recipe for git over ssh had it right.

**Cost.** None.

**Test.** `e2e.TestTheManualsCloneRemembersTheProxy`. The finder's script passes with and without its trigger.
