# big-owner-fails-pages

State: not shown. Rank 1. Harm: availability.

Among 9,000 real routers, 359 and 818 of the 2,237 pages of one owner of 300 sites failed around its outage in two runs.

**Found by.** One run of 0.7.0 on 9,000 real routers, with the default settings, tolls and shared uplinks. The 80 machines lost 13 to 18% of their time to their hosts, and most were saturated at some moment, so the waits partly describe the lab. No request was misdelivered, and no claim was lost.

**How it showed.** The owner had 50 Mbit/s and was asked for 12, but links of 25 Mbit/s near its guard were full. Pages still failed when they were asked for 30 s after its return, and 1,018 of its 1,041 slowest met a reset. Other owners lost 23 of 133,794 pages. Release 0.5.0, with an uplink for each link, had lost one.

In another run, 30% of the routers lost power and some came back with old or empty disks. There 1,163 of 79,113 pages failed, of which 1,070 were one such owner's.

[A later run](../full-size-0.8.md#9000-real-routers), with the one pacer and the new rules for full legs, lost 818. The owner had drawn a first hop of 10 Mbit/s, and finished 12 pages a second of the 30 that were asked for. Other owners lost none.

**Cause.** Probably [its one leg](crowd-exceeds-one-leg.md), [its backlog](big-owner-backlog.md) and, on the empty disk, [its search for keys](keyless-owner-floods-its-own-leg.md), which has since been fixed. Each of those has a test.

**Why no test shows it.** **Real routers showed it,** but no test here runs a mesh of that size.
