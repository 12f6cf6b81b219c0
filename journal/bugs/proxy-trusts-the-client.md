# proxy-trusts-the-client

State: not shown. Rank 2. Harm: exposure.

An ordinary browser that uses the proxy can let a page learn your real address, and some programs tell a nickname to your provider or the site.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/reading.md) but on no list of bugs.

**Cause.** wick does not control those programs. One that is given `socks5://` looks names up itself, and TLS carries the name to the site. Only warnings guard against this.

**Why no test shows it.** The manual states this behaviour, so it is not in doubt. Only the test is missing.
