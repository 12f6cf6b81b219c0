# What flapping and a split cost, and why late offers wait

## The problem

In `lanternwick-split`, 450 of 9,000 real routers flap, and the mesh splits for 100 s. Release 0.7.0 sent 368 million routing updates and 5.1 GB of directory.
Its routers used 256 cores, against 166 in a run without those faults, and 645 pages failed. All figures below are from models or the simulator unless they say "real". The large run has not been repeated here.

## Pages

These are the 1,109 slowest pages of the real run, with the causes that the lab [infers](explanations.md).

| Asked for | Pages | Of the three busiest sites | Share of the wait: flaps | Split or heal | Full links | Retries | Stalled machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before the split | 85 | All, and of one site | 58% | | 10% | 2% | 10% |
| During it | 175 | 139 | 31% | 5% | 35% | 4% | 10% |
| After the heal | 849 | 760 | 26% | 7% | 18% | 21% | 5% |

So flaps are blamed for 29% of the tail, but nearly only where they break a leg that is full. The lab blames a failure until the page moves again, which includes the backlog behind it.
All 85 pages that were asked for before the split ended after it had begun. With a light load, flapping alone gave a slowest 1% of 1.7 to 2.7 s.

The router that was blamed most lay beside one site's guard, and was still in use at its sixth outage. That was [a bug](bugs/flapping-router-keeps-its-traffic.md).
We played three meshes of 700 routers on ideal links, of which 5% flap with the large workload's periods for 120 s, with about 5,200 pages each.

| | Median, ms | Slowest 1%, ms | Retries | New guards or entries | Longest loop |
| --- | --- | --- | --- | --- | --- |
| 0.7.0's routing | 805; 789; 771 | 2,705; 2,302; 1,686 | 549; 874; 464 | 51; 71; 57 | 0 |
| Flows keep off unsteady links | 807; 792; 776 | 2,684; 2,220; 1,654 | 516; 824; 446 | 49; 62; 58 | 0 |

That was the first form of the rule, which on ideal links began at the second outage. The present one begins there at the third. It is a small gain. The slowest pages met a router's first or second outage, which nothing can foresee. We had expected more.

## Updates

**The least** is what routers would send if they knew every shortest route at once, looked once a second, and left out the small changes that tables leave out.
Only about half of that is forced, by doors that become unreachable or return. The first trials played routing alone on the workload's graph, and scaled 21 doors to 900.

| Millions of updates | The least | Punctual routers in the model | Real routers |
| --- | --- | --- | --- |
| Flapping, 60 s | 25 | 58 | 65 |
| The split, 100 s | 40 | 65 | 209 |
| The heal, 70 s | 33 | 76 | 94 |

So the real run's excess lay in the split. In its slow pages, 54 of the 80 machines have stalls that add up to 0.9 s or more within one page. We therefore had groups of routers stand still for up to 700 ms now and then, and
added about 20 ms to each hop. The split's first 30 s then took 122 million, and 41 million of them offered a new route, against 11 without stalls. Dead routes were [circling again](dead-routes.md).

A [hold-down](door-routes.md#repair) counts from a router's own retraction, so that waits do not add up. But once it has ended, a router takes any route at once. One router that a stalled friend has fooled thus sends a dead route through the whole mesh.
The remedy is a short wait at each hop, only for a longer route that is first offered late. It looks at no history of a route and suppresses none.

These trials have the stalls, five doors of which one flaps, and the first 80 s. The least is 68 million. Each is one run.

| Late from | Stands for | Only until | Updates, millions |
| --- | --- | --- | --- |
| No such rule | | | 290 |
| 1 s | 100; 300 ms | | 251; 218 |
| 0.5 s | 100; 300 ms | | 224; 152 |
| 0.1 s | 100 ms | | 222 |
| 0.5 s | 300 ms | 2.7; 4; 5 s | 177; 168; 144 |
| 0.3 s | 300 ms | 4 s | 138 |
| 0.6 s | 500 ms | 4 s | 147 |
| 0.7 s | 1 s | 4 s | 161 |
| 0.7 s, or at once after a relapse | 300 ms | 4 s | 164 |
| **0.5 s, and only if over 12 longer** | **300 ms** | **4 s** | **168** |

Without an end, a live route would wait at each of its hops, and an outage on a ring of 100 routers lasted 24 s. We took a cautious row, since each earlier start or later end falls on live routes too.
With punctual routers and nine doors, the split's first 20 s fell from 50 to 29 million, where the least is 21. Routes that did not work although a path was there rose from 2.27 to 2.29% during the flapping, and to 2.35% without the bound of 12.

`route.BenchmarkSplit` then played the whole workload with 20 other doors, of which one flaps. Each figure is one run, in millions of updates.

| | Flapping | The split | The heal | All | Times the least | Routes that did not work |
| --- | --- | --- | --- | --- | --- | --- |
| The least | 22 | 38 | 30 | 91 | | |
| Punctual routers: before | 71 | 78 | 67 | 217 | 2.4 | 0.78% |
| After | 66 | 54 | 67 | 187 | 2.1 | 0.78% |
| With `-stalls 700ms -lateness 20ms`: before | 89 | 138 | 77 | 303 | 3.3 | 0.93% |
| After | 76 | 70 | 78 | 224 | 2.5 | 0.93% |

So the split itself is within twice the least, and the whole workload is not.

**What is left** above the least: retractions by routers that have a longer route but no feasible friend, answers to retractions, and better metrics behind a returning route.

| Not built | Why |
| --- | --- |
| Send no update to a route's next hop | An originator has none, and would stand out |
| Let Synced stand for the answers | It needs a feature bit, and saves 12% of the updates but few packets |
| Gather better metrics, and ask friends' pace less often | Packets with only those are 15% and 12% of routing's. Both would make repair see an overload later, or legs open on long ways |
| Keep the door of a flapping router shut | That is damping at the origin, and would make its guests draw other guards |

## Processor time

We had guessed that updates themselves were dear. In a profile of 600 simulated routers that all have doors, one takes a few microseconds, so 368 million are about 2% of the real run's time.
Their packets cost more: we estimate a million a second with acknowledgements, at 50 µs each. Late offers cut routing's packets by 44% in the trials with stalls, and by 22% without.
The profile showed one waste. On both sides of a split, each router ranked the hops of every door four times a second, only to count the doors. Such a review of 900 doors now takes 50 µs in place of 88, on a router without friends.
The whole directory was under 1% of that profile.

## The directory

A link that returns costs one level and one list of digests each way, which is about 600 bytes. The real run's 5.1 GB were nearly all the 260 new claims.
The least for those is one record for each router and one name on each link, about 1.8 GB. But a pushed record crosses most links both ways, and each router also tells every friend that it has stored it.

`directory.BenchmarkSpreading` has 200 routers. The figures are multiples of that least.

| Records go whole | 2.5 claims a second | A heal that brings 130 | The heal takes, s |
| --- | --- | --- | --- |
| Up to 100 a second, after 64 at once | 3.08 | 2.53 | 0.52 |
| **The same, but not to a friend who has just sent them** | **2.67** | **2.36** | **0.52** |
| 4 a second, after 16 | 3.08 | 1.88 | 0.57 |
| 1 a second, after 4 | 2.26 | 1.79 | 0.58 |
| Never | 1.67 | 1.76 | 0.57 |
| 1 a second, after 16, and not to such a friend (267f8809) | 2.19 | 1.83 | 0.57 |

The last row was taken out again, so the directory misses twice the least. In that stream of claims, the last one reached all routers after 0.60 s in place of 0.28, and anybody could slow rekeys so with one claim a second.
It would have saved under 1% of the real run's bytes. What decided it was that `traffic.TestClocksNameOwnersThatDoNotPad` then failed: an analysis that must name 19.06% of unpadded owners named 19.01%, where it had named 20.5%.

## An old disk's first page

After a power cut among 9,000 real routers, an old disk's first page took a median of 30 s. Among 600 simulated ones with 24,000 records it takes 4.0 s, and an empty disk's 5.2 s.
The two are so close because a router waits for friends that are catching up, and for theirs. In `directory.BenchmarkAnOldDisk`, it catches up in 1.5 s beside an informed friend.
With a second friend that fills an empty disk it takes 5.4 s. If that one runs a tenth of the time it takes 20 s, which is all its patience.

We infer that this, and about 10 s for 2,700 processes to start and connect, made the 30 s. We had only that run's summary, so that is not shown.
The wait stays, since [that friend's friends may know of a rekey](bugs/stalling-friend-delays-the-start.md). A friend that fills its disk could pass on its own friends' digests, and a router that has equal ones need not wait. That is a new message, and was not built.

## Working links that were given up

A router that stands still for 0.9 s gives up its tunnels, and so do its friends. The simulator gave up no working link in 3,907 losses of links among 1,500 routers, or in 580 after a power cut among 600.
Real runs gave up 7 where hosts took 8% of the machines' time, and 76 to 706 where they took 13 to 18%. Of the split's 410, 275 fell into the two spans of 10 s with the heal and the split's storm.
We infer stalled machines, and changed nothing.

## Leaks and loops

Study C, on six seeds and ideal links, with the changes up to 267f8809 and without: the best analysis named 12.99% of holders against 13.03%. No analysis that names over 5% of holders moved by more than 0.2 points. The other studies were not repeated.
The random tests of `route` and the simulator's tests check every state for loops, and found none.
