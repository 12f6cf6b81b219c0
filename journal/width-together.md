# Tolls, shared uplinks and depots, measured together

**Problem.** [Tolls](tolls.md), [the sharing of an uplink](shared-uplinks.md), [depots](depot.md) with [copies](copies-at-heralds.md) and [wide legs](wide-leg.md) had each been measured alone.
This entry has them together in the simulator. [Real routers](one-machine-0.7.md) have their own. Every run is here, and none had a wrong byte.

## Method

Each run had `--observe=false --shared-uplinks --unknown-uplinks`, and the workload's seed as its own, unless it says otherwise. *With tolls* is `--age joined`.
Among 9,000 routers the keepers would have taken hours. So those runs had the tolls of `warm.Tolls`, as `run --tolled` does, from a hook that was not committed.
They all had the simulator's seed 301 and so the same doors, and their seeds differ only in sites and readers.

| Row | Workload | Further flags |
| --- | --- | --- |
| `even` | `generate --demand even` | `--warmup 30s` |
| `busy` | `generate --demand busy --mesh workloads/lanternwick-steady.json.gz` | `--ideal --warmup 25s` |
| `lottery` | The same, with `--demand lottery` | `--ideal --advised --documents 50 --warmup 30s`, or 25 s for seed 301 without tolls |
| Cold site | [That of the depot's entry](depot.md#a-crowd-of-100-pages-a-second), with no tolls | `--advised --warmup 60s` |
| `crowd-300` | | `--ideal --advised --documents 1000 --document-zipf 1.5 --until 180s --warmup 25s` |
| `islands-9000` | `fold --hot 100 --stand-ins 900` | `--hot 1100 --ideal --until 70s --warmup 25s`. Each link has its own uplink, which routers are told |

## The whole load

| With tolls | Seed | Pages: median; 99%, s | 1 MiB failed | 5 MiB failed | Bytes delivered |
| --- | --- | --- | --- | --- | --- |
| `even`, with a warm-up of 15 s | 301 | 1.22; **2.41** | 0 of 755 | **23** of 132 | 93.1% |
| `even` | 302 | 1.19; **1.87** | 0 of 741 | **17** of 108 | 94.4% |
| | 303 | 1.16; **1.84** | 0 of 744 | **7** of 100 | 97.6% |
| `busy` | 301 | 1.14; 10.2 | 185 of 3,424 | 82 of 540 | 91.8% |
| `busy`, `--advised` | 301 | 1.15; **1.66** | 0 | 45 | **96.9%** |
| `islands-9000`, 0.6.0 | 301 | 3.09; 7.63 | 48 of 3,981 | 24 of 571 | |
| `islands-9000` | 301 | 1.78; 4.51 | 0 | 8 | 99.5% |

No page failed. **`even` misses its 1.4 s and its 3%, and `busy` just misses its 97% and its 1.5 s.** `busy` had ideal links, which flatter pages.
The slowest 1% of seed 302 had 0.3 s at full links, 0.3 s in the lines' own buffers and 0.1 s of lost packets. We take the last two for the work of tunnels that each start at the whole uplink, so one pacer for all of them is the next thing to try.
Its failed downloads waited at about ten routers of 10 and 25 Mbit/s.

In `islands-9000`, the cut at 55 s cost both builds 21 million updates. Today's also sent 15 MB of directory messages, where 0.6.0 sent none. We did not trace that.

**Second trips.** Seed 301 had 3.3%, as the entry on tolls had found. Those were the pages of its first 3 s. A holder takes no early data whose stamp is from before its start, stamps move in steps of 20 s, and all routers had started 15 s before.
With 30 s, none of 17,550 requests took a second trip, on both seeds. From its tenth second, seed 301 had 1.95 s at 99%.

| `lottery` | Seed | Median, s | Slowest 1% of the worst three sites, s | Sites over 1.6 s, of 40 |
| --- | --- | --- | --- | --- |
| No tolls, at 739bab45 | 301 | 1.01 | 1.56, 1.55, 1.49 | 0 |
| No tolls | 302 | 1.00 | 1.56, 1.54, 1.51 | 0 |
| With tolls | 301 | 1.18 | **2.71, 2.42, 1.75** | **9** |
| | 302 | 1.17 | **4.54, 1.75, 1.73** | **12** |
| | 303 | 1.17 | **1.76, 1.73, 1.69** | **8** |

No page failed. **The target is met only without tolls.** Most of those sites miss it by the tolls' calm cost. At the worst ones, answers were late in leaving, mostly in the first ten seconds. Their depots may not have been full yet, which we did not check.

In `hot-split-2` with ideal links, depots and told uplinks, 99% of pages took 5.5 s. Of the 27 slowest, 20 were of one site that took another guard as the mesh split.

## Answers by the near herald

**Problem.** With shared uplinks, `crowd-300` broke the promise of 30 s. The pages waited at routers of 10 and 25 Mbit/s between the mesh's clusters, and not near the guard.
A holder gave the herald of the hello, which is near the reader, a lead of three pages. Once all ways were late that was nothing, so answers went by any herald. They then crossed the full middle, and made it fuller.

**Decision.** That herald's load counts for a quarter. Each cell has the crowd's failed pages of 8,359, its slowest 1%, and the longest silence after a kill, in seconds. All have tolls. The quarter was chosen on seed 301.

| Its load counts for | Seed 301 | 302 | 303 | 301, with the documents read evenly |
| --- | --- | --- | --- | --- |
| All | 0; 17.5; **33** | 155; never; **50** | 0; 9.9; **34** | 184; never; **60** |
| **A quarter** | 0; 7.6; 18 | 0; 7.6; 22 | 0; 8.0; 25 | 14; 43; **46** |
| A tenth | 0; 7.8; **37** | | | |

The margin is thin, as the last row shows. Its longest silences were of pages that were under way as their holder died, and which no other holder finishes in the simulator.
**With the documents read evenly, the promise is still broken.** Copies then hold a quarter of what is read, and the rest leaves one guard.

## A first measure of the uplink

A tunnel starts at the router's measured uplink only if it was made after the measure, so not in a router's first run. That is why [such routers overflowed their lines](shared-uplinks.md#what-is-left): each tunnel began at 20 Mbit/s.
The commit "tunnel: pace by a new measure of the uplink at once, and not from the next start" mends that, and the next removes it.

A cell has the cold site's median and slowest 1% in seconds, and the packets that overflowed. No page failed.

| Seed | 301 | 302 | 303 | 304 | 305 | 306 |
| --- | --- | --- | --- | --- | --- | --- |
| 739bab45 | 1.08; **4.19**; 11,714 | 1.00; 1.73; 11,011 | 1.13; 1.74; 6,641 | 1.04; 2.69; 12,265 | 1.13; 2.12; 11,518 | 0.92; 1.38; 4,479 |
| **The near herald alone** | 1.03; 1.97; 5,182 | | | 0.97; 1.57; 5,034 | 1.06; 1.51; 4,185 | 0.90; 1.35; 3,405 |
| The measure alone | 1.03; **3.02**; 2,514 | | | 0.96; 1.91; 1,734 | 0.98; 2.02; 2,540 | 0.95; 2.27; 2,440 |
| Both | 0.98; **3.03**; 827 | 0.96; 1.56; 560 | 1.02; 1.51; 445 | 0.92; 1.31; 612 | 0.89; 1.94; 362 | 0.91; 1.84; 949 |

The measure ends most overflows and shortens the median. But beside the near herald it made the slowest 1% worse on three seeds of four, and we did not find out why. It also reaches every router of the audit, so it was not kept so near a release.
On seed 301 at 739bab45, routers that were told their uplinks gave 0.97; 1.43; 959. Routers whose tunnels were together capped at 97% of their true uplinks gave 1.04; 3.18; 0.

## What tolls cost a calm page

**It is more than the 10 to 13% that we had written.** Those were two runs under load, which slows a mesh without tolls more. `lottery` above shows 17% on the same seeds.
The other figures are from the fluid model, in the commit "lab: model tolls with a reserve, true loads and less padding". The next removes it. It fails more downloads than ideal links do.

| Calm median, ms | No tolls | Tolls | And their padding | 5 MiB failed under load: without; with |
| --- | --- | --- | --- | --- |
| `even` with 300 routers | 612 | 752 | 842 | 7%; 1% |
| With 600 | 687 | 792 | 875 | 41%; 0% |
| With 1,000 | 788 | 864 | 930 | 64%; 16% |
| With 2,000 | 836 | 912 | 968 | 77%; 16% |
| `lanternwick-steady`, where each link has its own uplink | 918 | 967 | 1,054 | 15%; 12% |

We sought a way to charge only where a line is really short, and found none. **The constants stay.**

| Tried, without the padding unless it is named | Calm median, ms | 5 MiB failed | Verdict |
| --- | --- | --- | --- |
| Today's, on three meshes of `even` | 916 | 11.2% | |
| A factor 1.4 times as high | 931 | 8.8% | Each point costs time, and none reaches 3% |
| A reserve of 2 Mbit/s; of 0.4 for each friend | 926; 930 | 8.4%; 7.9% | The same |
| A lower factor with a reserve, in three forms | 916 to 925 | 9 to 15% | No better |
| Tolls from the true expected load, for lines 70%, 50% and 35% full, on one mesh where today's give 912 and 16% | 867; 898; 943 | 51%; 24%; 9% | **Today's estimate lies on this curve,** so a better one would gain little |
| Padding that only lifts the cap of 180 ms | 3 to 11 less than with today's padding | The same | Tolls already take the radius to its cap |
| Half the padding, on `lanternwick-steady` | 44 less | The same | It names 6.4% of owners, against 6.1% |
| A higher penalty for full links between doors, with a look one hop ahead | The same | 10.4% against 12.8% | It needs a new message |

**Small meshes pay most, and need it least.** Every mesh from 300 to 2,000 routers has 128 to 150 doors, and a router takes each door to stand for as many routers. The density of doors around a router did not tell those sizes apart.
A router could measure whether its links share one line, and take no toll if they do not. That would help only the lab's meshes, since a home has one line.

## Not done

`--age settled` was not played again. `busy` and `islands-9000` have one seed each, and ideal links. No leak study was run, since no route or guard changed.
