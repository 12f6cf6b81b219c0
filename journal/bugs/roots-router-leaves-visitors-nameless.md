# roots-router-leaves-visitors-nameless

State: open. Rank 3. Harm: exposure.

If your router runs as root without the Debian package, a program that looks up its visitors' names tells your provider of each visit, until you run `wick visitors`.

**Found by.** Reading, by a model. It is left from [a wider bug](programs-look-visitors-up.md).

**Cause.** Such a router adds the visitors' routes by itself, and so refuses nothing. It does not edit `/etc/hosts` unasked, since that file lasts, and is shared with other network namespaces. `wick serve` names the command.

**Tried and failed.** Nothing was built.

**What to try.** Refuse every program whose visitors have no name. Each plain `wick serve` as root would then fail until that command has run.

**Test.** `program.TestARouterThatHasAddedTheRoutesItselfLetsNoNameServerBeAsked`, which is expected to fail.
