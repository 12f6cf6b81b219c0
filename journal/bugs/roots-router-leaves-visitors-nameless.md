# roots-router-leaves-visitors-nameless

State: open. Rank 3. Harm: exposure.

If your router runs as root without the Debian package, a program that looks up its visitors' names tells your provider of each visit, until you run `wick visitors`.

**Found by.** Reading, by a model. It is left from [a wider bug](programs-look-visitors-up.md).

**Cause.** Such a router adds the visitors' routes by itself, and so refuses nothing. It does not edit `/etc/hosts` unasked, since that file lasts, and is shared with other network namespaces. `wick serve`, `wick status` and `wick doctor` name the command.

**How it showed.** With a name server of the test's own, a program asked one question for each visit, and none after `wick visitors`.

**Tried and failed.** Only the warning in the status was built, for a member who has upgraded and so repeats no `wick serve`. These ways were thought through:

- Take an address that `/etc/hosts` names already. The only ones on every machine are in loopback, which programs trust.
- Take one whose reverse zone is answered locally. The documentation ranges are such zones, but only in a full resolver, which at home is the provider's.
- Put the address on `lo`, where some systems name it by themselves. That [loses UDP answers, and makes programs trust it](../visitors-address.md#a-route-from-root).
- Let the router write the file if it shares the first process's network. Any plain `wick serve` as root would then leave wick's name in a system file for good, unasked. A container may not let it write there either.

**What to try.** Refuse every program whose visitors have no name. Each plain `wick serve` as root would then fail until that command has run.

**Test.** `program.TestARouterThatHasAddedTheRoutesItselfLetsNoNameServerBeAsked`, which is expected to fail.
