# split-fails-hundreds-of-pages

State: not shown. Rank 1. Harm: availability.

When 9,000 real routers flapped, were split and healed, 314 of 110,828 pages failed, and the slowest 1% took 32 s.

**Found by.** One run of 0.7.0 on 9,000 real routers, with the default settings, tolls and shared uplinks. The 80 machines lost 13 to 18% of their time to their hosts, and most were saturated at some moment, so the waits partly describe the lab. No request was misdelivered, and no claim was lost.

**How it showed.** In that run 645 pages failed, and the slowest 1% took 43 s. Three busy sites, each behind a narrow router, had 596 of the failures. In the 15 s after the heal, 363 of 10,939 pages failed. Of all hellos, 72% were retries. The run sent 368 million routing updates, and 410 working links were given up. Even before the split, the slowest 1% took 20 s. Release 0.5.0, with an uplink for each link, had lost no page.

[A later run](../full-size-0.8.md#9000-real-routers), with the one pacer and the mends for flapping, lost 314, of which three sites had 302.

**Cause.** Probably [full legs](crowd-exceeds-one-leg.md) and [backlogs](big-owner-backlog.md), which have tests, beside the price of flapping and [stalled machines](starved-routers-refuse-and-reset.md). [An earlier split](split-fails-pages.md) lost three pages.

**Why no test shows it.** **Real routers showed it,** but no test here runs a mesh of that size.
