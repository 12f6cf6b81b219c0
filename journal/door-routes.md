# Routes to doors, and a repair that follows the mesh

## The problem

Up to 0.1.2 every block had its own route. Commit 70a1e4c is the last with that design. 25,000 routes led to about 1,000 doors, so a large
failure made every router rework its whole table. With 9,000 real routers on a ring of islands, one cut link cost 2,760 million updates and kept
blocks out for 57 s, which broke the third promise. The split cost 8,003 million. With a twentieth of the blocks the same split cost 508 million and
lost no page, so the number of routes was the cause.

Updates after that cut also came in waves for a minute. A repair took any route on offer after 1 s, and busy routers pass a retraction on later than that.
[repair-waits.md](repair-waits.md) and [dead-routes.md](dead-routes.md) tell how patience, lingering and doubt had grown round that.

## What each change gained alone

The first row is from real routers. The others are `BenchmarkWorkloads`, which plays routing alone on the workloads' graphs and scales 32 or 80 doors to 900.
"Slow" adds about 100 ms to each hop without changing its cost, as busy routers do. Outages include 1 s of detection.

| Design | Cut: updates, longest outage | The same, slow | Split: updates | Big owner's death |
| --- | --- | --- | --- | --- |
| A route for each block (70a1e4c) | 2,760 million, 57 s | | 8,003 million | 2.5 million |
| Routes to doors, with the old repair (a8dd355) | 32.0 million, 3.9 s | 81.6 million, 40 s | 279 million | 97,000 |
| And the new repair (16953a8) | 20.0 million, 4.5 s | 50.4 million, 23 s | 211 million* | 79,000* |
| And every gain of over 1 sent, not of over 4 (1e97d09) | 20.2 million, 4.5 s | | 243 million | |

\* Measured with an excess capped at 96 and a doubling for each relapse, before the last tuning.

Like for like, in the simulator on `islands-600`, the cut cost 0.1.2 1,840,000 updates. Routes to doors made it 168,000, and the new repair 120,000. Ten times the blocks
made it 0.1% more. The report's longest outage went from 7.2 s to 11.5 s, although routes were back in 3.5 s. We first blamed the legs. In fact every probe sent at the cut
was answered within 7 s, and the report dates back to the cut a later probe that is merely slower on the longer path.

With whole routers at full size, the simulator gives 20.5 million updates for the cut, 216 million for the split and 96,000 for the big owner's death.

The package went from 2,959 lines to about 2,080, and from 20 named durations and rates to 7.

## Repair

A longer route that is dead passes through the same failure. Its retraction is late by about the time that its extra metric stands for. So we hold a route
down in proportion to that excess, in units of the measured round trip to a friend. Waits do not add up along a path, since each counts from the router's own retraction.
That one rule replaced the tree of parents, the release, patience, lingering and doubt.

With no tree, nobody waits for the answer of a router that has no route. It now answers with its next update, and that is most of the saving in a quick mesh.

| Measure | Old repair | New |
| --- | --- | --- |
| A withdrawal at 9,000 routers, updates for each link direction | 2.23 | 1.27 |
| The same at 1,000 routers with 60, 150 and 500 ms more a hop | 8.7, 8.9, 10.2 | 3.1, 4.4, 5.1 |
| A transit router dies: outage, median / 90% / worst | 1.04 / 2.08 / 2.40 s | 1.04 / 1.56 / 2.00 s |
| A ring of 100 routers, longest outage | 4.8 s | 7.1 s |

The last row is the price: a live route that is far longer waits too. The hold-down is `pace × (a + excess / b)`. We tried these on the slow cut:

| a | b | Cap on the excess | After a relapse | Updates, millions | Outage, s |
| --- | --- | --- | --- | --- | --- |
| 4 | 8 | 192 | Doubled | 46 | 26 |
| 3 | 8 | 96 | Doubled | 67 | 27 |
| 3 | 8 | 48 | Doubled | 80 | 55 |
| 3 | 16 | 128 | Doubled | 74 | 34 |
| 3 | 8 | 96 | The same | 74 | 17 |
| 3 | 8 | 192 | The same | 53 | 23 |
| 3 | 8 | 400 | The same | 49 | 25 |
| **3** | **8** | **192** | **No cap** | **50** | **23** |

Each is one run. We expected doubling to help, as it had before. It saves a few updates, and makes the live route wait for the dead ones' sake. Lifting the cap
keeps the guarantee that a circling route is caught in the end. With `b` = 12, a dead route outlived 30 s in the slowest test mesh. A limit of 10 s on the hold-down,
with a relapse remembered only that long, failed there too.

One thing broke. A route that flapped faster than the hold-down ended each repair, so the router never moved to its steady, longer route. An unsteady route now ends no repair by itself.

## Records

A door's record now travels with its first route on each link, in place of names, windows and pulls. A restarted router gets each record once from each friend, about 315 kB,
and has its 900 routes within 2 s on 10 Mbit/s. A door without a route is kept, so a heal costs no record. A token is sent only with a link's lowest metric yet: tokens never
expire, so a friend that once had one gains nothing by leaving it out.

We first let any record replace one of the same door that had no route. The random tests found loops and lasting disagreement in 18 of 3,000 meshes. Records now only get better.

## A flood of doors

Remembered doors keep their room, and the question was whom to keep among the strangers.

| Rule | Verdict |
| --- | --- |
| Refuse new doors when full, as 0.1 did | The minter keeps out every honest door for good |
| A share for each friend | One hop on, the flood and the honest door come by the same friends. Not built |
| Push out strangers in turn or at random | Routers differ in what they keep, so doors work from some places only, and the churn never ends. Not built |
| **The lowest addresses stay** | All routers agree, and an honest door can work for a place |

An hour of minting through three friends, with each door better than the last, cost 0.8 updates a second on each link direction, and tables stayed within 1.75 times their size.

Our first guess was that an honest door need only beat the median stranger. It then never arrived: the minter's better doors were queued ahead of it on every link. It has to rank among
the best 16, which costs a sixteenth of the minter's work or more. We also first had a router judge that from its own table, but a new router takes a flooded mesh for the usual one. So friends state the price.

Doors that were turned away were first looked at again every 30 s. A young mesh whose doors grew eightfold then took over two minutes to route them all, and with 5 s it takes 20.

A minter can still make its own 700 doors flap, which costs about 2.6 updates a link direction for each door and cycle. Nothing suppresses a route.

## How it differs from Babel

Wick takes Babel's feasibility condition (RFC 8966), which keeps next hops free of loops at every instant. The rest differs.

| | Babel | Wick | Why |
| --- | --- | --- | --- |
| What has a route | Each prefix | Each door. A block resolves through its doors, as BGP resolves many prefixes through one next hop | A failure costs work for 900 doors, not for 25,000 blocks, and needs no directory message |
| Who is named | Each update names its origin's router | Only the door | A block's route must not lead to its owner |
| With no feasible friend | Asks the origin for a new sequence number, which floods | Retracts, and takes a longer route after a hold-down | Repair stays near the failure, and no origin has to speak |
| Metrics | Believed | Proved by a token | A friend cannot claim less than it heard |
| Lost updates | Repeated periodically | Resent by the tunnel | An idle mesh is silent |

## Limits against hostile friends in 0.2.0

| Threat | Limit |
| --- | --- |
| Forged records and costly tokens | Each friend has 250,000 hashes a second, after a burst of 33 million. A record counts as 1,500. Tokens within 128 steps of a known one are free on a steady route. What is beyond the budget waits for up to 30 s |
| A flapping link or route | After two outages of a link, three losses of a friend's route or one bad token, it is *unsteady*: used last, and never suppressed. A route is forgiven within 60 s, and a link 30 to 120 s after its last outage |
| Never reading | A bit for each door |
| Answering late or never | Its own routes are passed over. The pace is the median friend's |

## Ten times the size

This is arithmetic from the full-size simulations and the routing benchmarks, for 90,000 routers that each fail as often as today's.

| | Today | Ten times | Verdict |
| --- | --- | --- | --- |
| The most fetched block, by the workloads' popularity | 60 Mbit/s | 360 Mbit/s | It needs more holders |
| Door records sent to a restarted router, by each friend | 0.3 MB | 3 MB | 12 s from five friends on 10 Mbit/s |
| Updates on one link direction, while 5% of routers flap | 30 a second | 300 a second | Fits |
| One router's table of routes | 0.2 MiB | 2 MiB | Fits: the limit is 16,000 doors |
| Store on disk | 8.5 MB | 85 MB | Fits |
