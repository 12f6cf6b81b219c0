# reader-header-hides-breaks

State: fixed. Rank 1. Harm: lost data.

With `--tell-reader header`, a reset reached the other end as an orderly end, and bytes sent right behind a request for an upgrade were lost.

**Found by.** An independent test of connections, by a model.

**How it showed.** A WebSocket that was broken off at either end, and a `PUT` that was, all ended in good order. Of 100,100 bytes around an upgrade, 100,000 arrived.

**Cause.** `httputil.ReverseProxy` closes connections in good order whatever happened, and forgets what `net/http` has read ahead.

**Fix.** In [one exchange](../one-exchange.md), a failure resets the other side. After an upgrade both connections go to `relay.Join` with what was read ahead.

**Tried and failed.** Nothing.

**Elsewhere.** The gate had the same reverse proxy, and shares the fix.

**Cost.** None of its own.

**Test.** The plays of a cut upload and of upgrades in `daemon.TestEveryWayInBehavesAsADirectConnection`. The three that were run on 0.3.1 fail there. The finder's script passed in two runs with its trigger, and in one without.
