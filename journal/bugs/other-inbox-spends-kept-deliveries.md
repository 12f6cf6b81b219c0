# other-inbox-spends-kept-deliveries

State: fixed. Rank 1. Harm: lost data.

A new inbox in a folder that held another inbox's sealed deliveries called them damaged, and marked them as collected, so that they were erased after 30 days.

**Found by.** An independent test of writers' tools, by a model, on real routers. Its member had left out `--as` after a takeover.

**Cause.** An inbox tried any spool in its own folder. Only `second-router join` asked for which site a spool was.

**Fix.** The inbox leaves such a spool alone, and the status says how to open the right one. Those two are the only ways in which an inbox comes to a spool.

**Cost.** None. A spool that has taken nothing since 0.5.0 does not name its site, and is still tried.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnInboxLeavesAnothersDeliveriesAlone`.
