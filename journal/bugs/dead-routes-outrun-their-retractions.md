# dead-routes-outrun-their-retractions

State: fixed. Rank 3. Harm: availability.

A split of a large mesh cost several times the routing updates that it needs, most of all where routers stand still now and then. That took processor time from pages.

**Found by.** A run of `lanternwick-split` on 9,000 real routers, by a model. It sent 368 million updates, and 209 million of them during the split.

**Cause.** A hold-down counts from a router's own retraction. Once it had ended, the router took any route at once. So a dead route that one router had taken crossed the mesh as fast as its retraction, and stayed ahead of it.

**Fix.** A longer route that is offered late must stand for 300 ms at each hop, during the first 4 s of a repair. [The journal](../late-offers.md) has the options and their figures. The fix was measured on routing alone, and not with 9,000 real routers.

**Elsewhere.** [update-storm-at-30000](update-storm-at-30000.md) may have the same cause.

**Cost.** A live route that is over 12 longer than the lost one, and must cross several repairing routers, comes up to 3.5 s later. On a ring of 60 routers the longest outage rose from 6.3 to 7.2 s, and on a ladder of 80 rungs from 5.6 to 7.1 s. Each door takes 4 bytes more.

**Test.** `route.TestADeadRouteIsCaughtAmongRoutersThatStall`, and for the cost `route.TestTheWaitsForLateOffersDoNotAddUpAlongALongWayRound`.
