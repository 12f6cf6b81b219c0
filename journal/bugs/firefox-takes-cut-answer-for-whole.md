# firefox-takes-cut-answer-for-whole

State: fixed. Rank 2. Harm: wrong answer.

In `wick browse` with Firefox, a compressed answer that was cut off looked complete.

**Found by.** An independent test of clients and connectors, by a model, while the other bugs of connections were being fixed.

**How it showed.** A script's `fetch` succeeded with half of the bytes after the site's router had been restarted.

**Cause.** The gate closed the browser's connection in good order after a break, and Firefox forgives a short compressed body that ends so.

**Fix.** The gate serves through `relay.Accept` and [one exchange](../one-exchange.md), so a break is a reset. That had been written but was not yet in the tested build.

**Tried and failed.** Nothing.

**Elsewhere.** The gate's connections are set to end in a reset, so that should also hold if `wick browse` is killed. This was not tried.

**Cost.** None.

**Test.** `browser.TestTheGatePassesABreakOnAsAReset`, which fails on 0.3.1. The finder's script passed in two runs with its trigger, and in one without.
