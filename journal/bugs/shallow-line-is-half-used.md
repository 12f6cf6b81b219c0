# shallow-line-is-half-used

State: fixed. Rank 3. Harm: availability.

Behind a modem that holds only 2 ms, downloads used half of the uplink, where 0.7.0 used nine tenths. No release had this.

**Found by.** An independent test of the new speed work, by a model, in 2 runs of 2 on real routers.

**Cause.** [The one pacer](../one-pacer.md) always sent bursts of 4 ms. Each overflowed such a modem, and the pacer lowered its rate until one fitted. A tunnel's own pacer shortened its bursts then, and the shared one had no such rule.

**Fix.** Both now use one rule: a loss with no queue to show for it halves the burst, down to 1 ms, for a minute. In three simulated homes on 30 Mbit/s, the line's use rose from 70% to 100%. On real routers it rose from 14.5 to 28.6 Mbit/s, in one run.

**Cost.** On such a line the router wakes up to four times as often. Nine pages in ten there took 38 to 58 ms in the simulation, in place of 30, since the line is now full.

**Tried and failed.** Nothing else was tried.

**Test.** `tunnel.TestPagesPassDownloadsWhateverTheLineDoes`, with a modem of 2 ms.
