# Near guards, four heralds, and padded replies

**Partly gone:** its model and its numbers. See [entries](entries.md).

**Problem.** Two legs cost three paths across the mesh, and the limits were tight: 5% of routers may name no more owners than a blind
guess from routing, 1% from flow tables, and 5% from traffic. The default had to be the fastest design inside them.

**The 5% is a floor.** An observer that fetches a block sees the session pass on any leg that it carries, and can always blame the friend
that the leg came from. It is right whenever it is the owner's first hop. To stay at that floor, nothing else may help: one path only, a
guard that says little of where the owner is, and a reply time that says nothing.

## The model

This is the model of release 0.1; [entries.md](entries.md) has today's. `go run ./lab/model workloads/lanternwick-steady.json.gz DESIGN...` lays cheapest paths on the 9,000-router graph and computes the best
possible guess. It has no queues or failures. Unless a row says otherwise: two legs, two heralds, any guard, doors at a tenth of all
routers, and a link costs 40 divided by its Mbit/s more.

| Design | Round trip, median / 99% (s) | Gbit/s of 2 that fit | Named from flows | From volume | With reply times |
| --- | --- | --- | --- | --- | --- |
| 0 legs | 0.36 / 0.59 | 2.00 | | | |
| 1 leg | 0.66 / 1.00 | 1.89 | | | |
| 2 legs | 1.00 / 1.45 | 1.72 | 0.16% | 4.4% | 19.7% |
| Guard the nearest of 2 | 0.93 / 1.40 | 1.75 | 0.16% | 4.4% | 19.8% |
| of 4 | 0.88 / 1.30 | 1.73 | 0.16% | 4.4% | 20.5% |
| of 8 | 0.85 / 1.26 | 1.76 | 0.18% | 4.4% | 21.9% |
| of 16 | 0.81 / 1.21 | 1.81 | 0.19% | 4.5% | 24.1% |
| of 64 | 0.77 / 1.13 | 1.86 | 0.27% | 4.9% | 33.1% |
| 3 heralds | 0.98 / 1.42 | 1.73 | 0.16% | 4.4% | 19.7% |
| 4 heralds | 0.95 / 1.40 | 1.75 | 0.16% | 4.4% | 19.7% |
| Secret wait below 100 ms | 1.05 / 1.51 | 1.72 | 0.16% | 4.4% | 6.1% |
| below 400 ms | 1.21 / 1.73 | 1.72 | 0.16% | 4.4% | 4.9% |
| First leg padded to 400 ms | 1.07 / 1.46 | 1.72 | 0.16% | 4.4% | 10.7% |
| to 600 ms | 1.25 / 1.60 | 1.72 | 0.16% | 4.4% | 4.7% |
| Nearest of 16, padded to 250 ms, wait below 100 ms | 0.93 / 1.30 | 1.81 | 0.19% | 4.5% | 4.8% |
| *Near*: any of the nearest 5% of doors, padded to the guard's 5% radius, wait below 64 ms | 0.96 / 1.37 | 1.81 | 0.21% | 4.5% | 4.6% |
| *Near*, rate penalty 0 | 0.84 / 1.20 | 1.76 | 0.20% | 4.5% | 5.3% |
| 20 | 0.90 / 1.28 | 1.79 | 0.21% | 4.5% | 4.7% |
| 80 | 1.08 / 1.55 | 1.80 | 0.21% | 4.5% | 4.6% |
| *Near*, doors at 5% of routers | 0.96 / 1.36 | 1.74 | 0.16% | 4.5% | 4.6% |
| at 20% | 0.95 / 1.38 | 1.82 | 0.23% | 4.5% | 4.6% |
| *Near*, doors only from 25 Mbit/s | 0.91 / 1.32 | 1.84 | 0.23% | 4.5% | 4.7% |
| only from 100 Mbit/s | 0.87 / 1.31 | 1.84 | 0.29% | 4.5% | 4.8% |
| *Near* with the 3% radius, 4 heralds, doors from 100 Mbit/s | 0.80 / 1.17 | 1.86 | 0.29% | 4.5% | 5.0% |
| **The same, doors from 25 Mbit/s: chosen** | **0.83 / 1.19** | **1.86** | **0.23%** | **4.5%** | **4.8%** |

The starting design missed by a factor of four, through reply times. A secret wait only blurs the distance, so it has to be long. Padding
removes it, but to the length of the longest leg, and "nearest of k" has a long tail. A pool with a hard edge makes the padding cheap. The
target comes from the guard, so that it is no mark of the owner, and scales down to nothing on a fast mesh. The price is that whoever finds
the guard knows the owner's twentieth of the mesh.

## The routers' own code

Simulated at commit 67e9894 on `wick-lab generate --routers 1000 --seed 2`. Leaks are from `wick-lab leaks --observers 5,20 --owners 1000
--length 3m --claim-late --probe 12`, the best analysis of each kind, with four coalitions of 5%; a blind guess names 0.1%. Waits are from
`wick-lab sim --ideal`, with `--duration 40s --deadline 20s` and 0.204 Gbit/s offered. The 99% rests on 33 fetches, so it is rough.

| Design | 50 KiB, median / 99% (ms) | Gbit/s | Routing | Flows | Traffic, with its 95% interval |
| --- | --- | --- | --- | --- | --- |
| 0 legs | 291 / 498 | 0.204 | 99.5% | | |
| 1 leg | 527 / 742 | 0.204 | 0.55% | 0.85% | 11.5% (10.4 to 12.7) |
| **Default** | 754 / 1,283 | 0.180 | 0.18% | 0.35% | 5.5% (4.5 to 6.8) |
| 2 heralds | 785 / 1,152 | 0.180 | 0.10% | 0.39% | 5.5% (4.4 to 6.8) |
| Any guard | 948 / 236 of 3,325 failed | 0.172 | 0.06% | 0.39% | 5.0% (4.0 to 6.3) |
| No padding, no wait | 632 / 1,136 | 0.180 | 0.35% | 0.81% | 11.1% (9.6 to 12.8) |
| No padding, wait below 400 ms | 851 / 1,786 | 0.178 | 0.32% | 0.26% | 5.4% (4.3 to 6.8) |
| 14 decoy legs | 748 / 1,129 | 0.180 | 0.22% | 0.32% | 5.6% (4.6 to 6.9) |
| Guard and standby both in use | 747 / 1,013 | 0.189 | 0.20% | 0.35% | 8.8% (7.8 to 10.0) |

Routing is the best of eight analyses, so it sits above the blind guess by luck alone; only the rows for 0 legs, 1 leg and no padding
have intervals that exclude it. One leg fails the traffic limit, because each herald is another sample. Decoys buy nothing: a guard knows
which leg carries tethers, and fetching shows the rest. So there are none. A second guard in use nearly doubles the leak, so an owner takes
it only while its pages queue. At 1,000 routers the pool is only 16 doors, and the model puts the default at 6.1%.

**Wrong guess.** Padding first covered sessions only. A new leg answered its guard's first reply at once, which gave any router on it the
same clock. `traffic-handshake` is the analysis for that.

**Not solved.** Over a day of churn the traffic figure more than doubles. Each failure of the first hop or the guard shows another path, and
staying dark instead would break the promise of repair in 30 s. Hourly polling finds nearly as many owners from their own downtime in that day.

**The same wrong guess again.** We then delayed each reaction that we could think of, one rule for each. A review had a guard answer late, and read the owner's exact round trip from the next keepalive: 20, 41 and 61 ms
at one, two and three hops, where padding should show 139. Looking for its like found three more: the gauge that a burst of sessions starts, the orders that follow a wrong digest, and the close that follows a damaged record.
So the whole leg now sits behind the delay line that sessions already used (e966498), and the separate rules are gone. A second review still found two, in which nothing arrives to be delayed: the refusal of a branch of a branch, and
the time limit on a silent branch. Both now add the padding. In six simulated meshes of 300 routers under churn, the slowest 1% of pages went from
1.92 to 1.94 s on average. A router that delays every answer can still shrink the padding to its secret part, since the least round trip is all that an owner can measure.
