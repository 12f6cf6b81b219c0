# namespaced-router-leaves-visitors-nameless

State: open. Rank 3. Harm: exposure.

If your router runs as root in a network namespace other than its machine's or container's, a program that looks up its visitors' names may tell a name server of each visit, until you run `wick visitors`.

**Found by.** Reading, by a model. It is left from [a wider bug](roots-router-leaves-visitors-nameless.md).

**Cause.** Such a router adds the routes to its own namespace, but `/etc/hosts` is the whole machine's, so it does not edit that unasked. `wick serve`, `wick status` and `wick doctor` name the command.

**Tried and failed.** Nothing was built. Editing the file would have every test in a namespace change the machine that it runs on.

**What to try.** Refuse visitors there while the namespace has a route to a name server.

**Test.** `program.TestARouterInANetworkNamespaceLetsNoNameServerBeAsked` is expected to fail.
