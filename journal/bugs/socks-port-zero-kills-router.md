# socks-port-zero-kills-router

State: fixed. Rank 1. Harm: crash or hang.

One SOCKS request for port 0 of any block ended the reader's router.

**Found by.** An independent test of connections, by a model.

**How it showed.** curl posted to port 0 through SOCKS, and the router exited with a slice out of range.

**Cause.** Port 0 is where a block's holders talk to each other. SOCKS alone did not refuse it. On that port all first bytes go with the hello, and `conn.Write` took for granted that those are never more than the part that is safe to repeat.

**Fix.** `Daemon.open` checks the port with `serviceOf`, as the other ways in do, and `conn.Write` no longer makes that assumption.

**Tried and failed.** Recovering from panics in each connection's handler was not done: the panic came under the router's lock, with a stream half updated.

**Elsewhere.** A seeded test sends garbled requests by five ways in, with and without a nickname, to a program that garbles its answers. Eight fuzzers of the ways in ran for 12 s each, with 82,000 to 293,000 inputs, and found nothing.

**Cost.** None.

**Test.** `daemon.TestNoProgramCanDialTheHoldersPort`, which panics on 0.3.1, and `daemon.TestNothingThatAProgramOrSiteSendsEndsARouter`. The finder's script passed in two runs with its trigger, and in one without.
