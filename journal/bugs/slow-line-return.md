# slow-line-return

State: fixed. Rank 2. Harm: availability.

In a small mesh, a site that came back behind a line with a round trip of over a second took more than 30 s to answer some readers.

**Found by.** The audit, and then an independent test that checked a record of requests against every promise, by a model, which traced it.

**Cause.** In a mesh with few doors every router opens one, and others draw their entries from the nearest sixteen, however far those are. Readers thus used the slow router as their entry, and each hello crossed its line three times each way.

**Fix.** A router whose nearest friend is 500 ms away or more opens its door for want of doors only while the mesh has fewer than eight. It waits three round trips before it counts them.

**Tried and failed.** Having readers avoid a slow entry was considered. It would leave the slow door as a guard and a herald, and would let a door's delay steer a reader.

**Elsewhere.** A door that is already open stays open, since owners rely on it: a slow router that ran 0.3.1 in a small mesh keeps its door. The other delays that the finder listed remain: early data is refused for 23 s after a start, and a herald gives up a hello after 3 s. The audit's `return` plan was not played again.

**Cost.** A mesh whose lines are all that slow has about eight doors.

**Test.** `node.TestNobodysPagesGoByTheDoorOfARouterBehindASlowLine`, which fails without the fix. The finder's script passed five runs of five, whose slowest pages took 22 to 25 s, and once without its trigger.
