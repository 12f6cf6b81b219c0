# roots-router-leaves-visitors-nameless

State: fixed. Rank 1. Harm: exposure.

If a router ran as root without the Debian package, a program that looked up its visitors' names told the provider of each visit, until `wick visitors` was run.

**Found by.** Reading, by a model. It is left from [a wider bug](programs-look-visitors-up.md).

**Cause.** Such a router added the visitors' routes by itself, and so refused nothing. It did not edit `/etc/hosts` unasked, since that file lasts, and is shared with other network namespaces. `wick serve`, `wick status` and `wick doctor` named the command.

**How it showed.** With a name server of the test's own, a program asked one question for each visit, and none after `wick visitors`.

**Tried and failed.** At first only the warning in the status was built, for a member who has upgraded and so repeats no `wick serve`. These ways were thought through:

- Take an address that `/etc/hosts` names already. The only ones on every machine are in loopback, which programs trust.
- Take one whose reverse zone is answered locally. The documentation ranges are such zones, but only in a full resolver, which at home is the provider's.
- Put the address on `lo`, where some systems name it by themselves. That [loses UDP answers, and makes programs trust it](../visitors-address.md#a-route-from-root).
- Let the router write the file if it shares the first process's network. Any plain `wick serve` as root would then leave wick's name in a system file for good, unasked. A container may not let it write there either.

- Refuse every program whose visitors have no name. Each plain `wick serve` as root would then fail, which release 0.7.0's manual says works.

**Fix.** The fourth way, after all: a line in a system file is a smaller harm than telling the provider of each visit. A router that cannot write the file adds no route, and so refuses the visitor.
[A router in a network namespace of its own](namespaced-router-leaves-visitors-nameless.md) is left as it was.

**Cost.** Fourteen lines stay in `/etc/hosts` until `wick visitors --undo`.

**Test.** `program.TestARouterThatHasAddedTheRoutesItselfLetsNoNameServerBeAsked`.
