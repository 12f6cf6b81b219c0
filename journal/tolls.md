# Tolls: spreading routes without counting traffic

**State.** In use. The first half of this entry has the constants that were built first. [The second](#turning-them-on) has today's, with the leak studies and what is still missed.
[A later entry](width-together.md) has them with simulated tunnels and at full size. It traces the second trips, and puts the cost to a calm page at 15% or more.

**Problem.** On [shared uplinks](members-homes.md), half of the downloads of 5 MiB in `even` miss their minute. Shortest paths pile onto a few routers of 10 Mbit/s that happen to have good links.
The aim was under 3%, no failure of 1 MiB, and no more owners named. A router adds a *toll*, at first of 0 to 8, to the cost of its links. The question is how it knows that it should, since no metric may depend on traffic.

Figures marked M are from a fluid model with shortest paths and the best possible guess, on `even` with seed 1 unless another mesh is named. It is in the commit "lab: model tolls that count flows, and their attackers", and the next removes it.
It fails more downloads than the simulator does. One router in twenty is an observer.

## Options (M)

| Estimator | 5 MiB failed | Owners named | The same, if observers work against it |
| --- | --- | --- | --- |
| None | 64% | 7.2% | 8.5%, by claiming wide lines |
| Count sample flows, from each router to a near door and on to any door | 4% | 7.6% | 8.2% if they merely take no toll. **10.4%** with idle flows, although each friend's count is bounded |
| That, with no toll on wide lines and a lower bound | 7% | 7.6% | **10.1%** |
| Count flows between doors, and only those that come from the way to their source | 9% | 7.7% | **9.1 to 9.3%** |
| That, with tolls of at most 4 | 21% | 7.4% | 8.3% |
| Sample flows, and a first hop drawn evenly | 12% | **11.6%** | 12.6% |
| Tolls between doors only, and none on legs | 40% | 7.0% | |
| No tolls, and each download takes the emptiest way between doors | 30% | 7.2% | |
| **The routing table alone** | 8% | 7.7% | 8.4% if they take no toll. Flows count for nothing |

**Any count of flows fails.** Observers put tolls on honest routers, take none themselves, and so draw the routes. A bound for each friend does not help, because an honest busy link needs ten times a router's own share.
We modelled sample flows, and not the standing legs that were first planned. Those can be opened as cheaply, and would not leave a router when its toll rose.

**Wrong at first.** The check of a flow's source seemed to stop the attack, with 7.55%. That attacker spent its bound on flows that died at the next hop. One that picks the flows which go furthest gains 1.4 points.
We also took a router's own table for too little to go by. A plain count of the pairs of doors that its friends join through it is indeed poorer: its highest tenth has 59 of those 82 below.

## The estimator

Two doors count if the friend towards each reaches the other through this router, which the friends' metrics show. Each door weighs `exp(−distance / 8)`, and the sum over pairs is divided by the sum of all weights.
On `even`, the tenth of routers under 50 Mbit/s that it ranks highest has 75 of the 82 most overloaded (M). The factor that turns it into Mbit/s was 2.6, 4.2, 3.3 and 4.6 on meshes of 600, 2,000 and 9,000 routers and on `islands-9000`.
On a long strip with no far links it was 1,070, so there it sees next to nothing. It has met only generated graphs.

- A toll rises by one if the estimate exceeds the uplink. It falls only if the estimate **for a toll of one less** leaves a tenth spare, which the same metrics show. With two plain thresholds, up to 92 routers still moved in the fourteenth round. With this rule at most 3 moved in the twenty-fourth (M).
- Routers send no rise of a metric under 13, so a toll would have moved only its friends' routes. `Table.Refresh` sends the rest every five minutes.
- Tolls name more owners even when all are honest, since legs take more paths. A door whose friends have tolls therefore pads legs by 24 ms more.

| Owners named, five sets of observers (M) | `even` | `lanternwick-steady` | `islands-9000`, two sets |
| --- | --- | --- | --- |
| No tolls | 6.90% | 6.08% | 6.70% |
| Tolls | 7.44% | 6.35% | 6.93% |
| **Tolls, and that padding** | 6.93% | Not run | 6.65% |
| The same, and observers take no toll | 7.57% | Not run | |
| Tolls, and 16 ms more at every door | | 6.12% | |
| Tolls, and no choice between two guards | | 5.70%, but 46% of legs are wide, against 59% | |

The model's routers wanted a little less uplink for each crossing than the code's now do.
On `islands-9000` with each link's own uplink, 5.6% of 5 MiB failed with tolls and 5.7% without, and 99% of pages took 2.42 s against 2.39 (M, eight draws). With shared uplinks it was 12% against 22% (three draws, no padding).
On `lanternwick-steady`, tolls without the padding cost the slowest 1% of pages 35 ms, or 3% (M).

## In the simulator

    wick-lab generate even.json.gz --demand even --seed N
    wick-lab sim even.json.gz --ideal --shared-uplinks --unknown-uplinks --age joined --warmup 15s --seed N

The routers' own keepers set the tolls, at 300 times their true pace, and then all routers restart. Pages take two round trips. Each row is one run. Those of seed 1 had routers that were told their uplinks, and no padding for tolls.

| Seed | Build | Median; 99% of pages, s | 1 MiB failed | 5 MiB failed |
| --- | --- | --- | --- | --- |
| 1 | No tolls, which is also a fresh mesh | 1.62; 3.39 | 79 of 727 | 58 of 116 |
| 1 | First constants, `--age joined` | 1.61; 2.04 | 0 | 2 |
| 1 | First constants, `--age settled` | 1.60; 2.11 | 7 | **20** |
| 11 | First constants, `--age joined` | 1.70; 2.17 | 0 of 790 | **26 of 112** |
| 12 | The same | 1.73; 2.16 | 0 of 768 | **18 of 130** |
| 13 | The same | 1.72; 2.13 | 0 of 801 | **8 of 107** |
| 14 | Second constants, `--age joined` | 1.75; 2.21 | 0 of 769 | **9 of 118** |
| 15 | The same | 1.74; 2.17 | 0 of 722 | **7 of 122** |
| 16 | The same | 1.73; 2.20 | 0 of 772 | **16 of 115** |

**The aim of 3% was missed.** The second constants, on seeds that they had not met, lose 6 to 14% of 5 MiB, and deliver 95 to 98% of the bytes. No page failed in any run. Seeds 11 to 16 were not run without tolls; 0.6.0 lost 47 to 62% on seeds 1 to 3.

**The first constants were tuned to seed 1.** They scaled the estimate down below 170 doors, to spare small meshes. That mesh has 174, and the next three had 147 to 160, so far too few routers took a toll. The scaling now begins at 128, and the factor is a fifth higher.

**Members who drew their guards before the tolls gain less,** as the row for `settled` shows. We guessed as follows, and [were wrong](#what-settled-loses). A leg keeps its first hop when that is no longer the best, and then takes a random path, which heeds tolls little. That would also show its owner to more routers over time.

**Tolls settle in about three hours.** On seed 1, in each 38 minutes, they rose by 418, 517, 415, 170, 26 and 19 in all, and fell by 0, 62, 35, 32, 59 and 41. On seed 11 they stood still in the last, and on seeds 14 to 16 they made 35 to 55 steps among 2,000 routers. We did not run on to see whether those die out. Settling took about ten times the updates of a cold start on seed 1.

## Turning them on

The model of this part is in the commit "lab: model tolls with other constants, and members who drew their guards before them", and the next removes it. It runs the routers' estimator round by round.

### Where the last downloads waited

**The limit.** With shared uplinks, any routing could carry 4.5 to 7 times the load of `even` (M, seed 16). With tolls and a free choice of path between doors, 1 to 3% of 5 MiB still fail, on the two legs.

Downloads waited at a few dozen transit routers of 4 to 25 Mbit/s, about half on legs and half between doors. There were two causes.

- **The highest toll was too low.** The fullest routers had it already. When all tolls were made stronger under a cap of 12, routers of 4 Mbit/s sat at the cap and got what their neighbours had shed.
- **The estimate fell faster than the load.** A router with a toll of 8 carried about all of its estimate, and one with none about half. Doors now weigh `exp(−distance / 12)`.

| 5 MiB failed (M), by mesh | Seed 14 | 16 | 21 |
| --- | --- | --- | --- |
| Cap 8, weights by 8 | 12% | 16 to 20% | 14% |
| The same weights, a factor 1.6 times as high | | 16% | |
| That, with a cap of 16 | | 9% | |
| Weights by 12, cap 8 | 12% | 14% | |
| Weights by 12, a higher factor, cap 12 | | 6% | 9% |
| That, with a cap of 20 | 4% | 4% | 3% |
| **Weights by 12, today's factor, cap 20 or 24** | 6% | 6% | 1 to 3% |
| Weights by 24; no weights | 4 to 12%; 23% | 13 to 15%; 27% | |
| Cap 8, and twice the cost for narrow lines | 17% | 33% | |
| Cap 8, and three times the penalty for a full link between doors | 12% | 17% | |
| Cap 8, and stripes by three friends of the guard | 6% | 8% | |
| Cap 8, and guards and entries drawn among 16 doors, not 32 | 4% | 6% | |

Each figure has two or three draws of the load, and is uncertain by a third. The last row halves the doors among which an owner hides, so it was not taken.

### What `settled` loses

It is not the random paths. On seed 16 with the second constants, 39% of 5 MiB failed for such members, and 39% if their legs took the best path after the first hop (M). It was 32% with any first hop, 17% for `joined`, and 71% with no tolls.
**They keep doors that lie behind the full routers,** where a newcomer draws doors that are near with the tolls counted. Only drawing again would mend that, and each draw is one more chance for observers. So routers do not, and a mesh gains the rest as members come, or guards change for other reasons.

About 4% of the guards that were drawn before can no longer be reached by their first hop, against 2% under a cap of 8 (M). Those are replaced as after a failure. Another 11% are reached by a random path.

### In the simulator, with today's constants

The command is the one above, and each row is one run. Seeds 22 to 24 had no part in choosing the constants. Pages take two round trips.

| Mesh | Age | Median; 99% of pages, s | 1 MiB failed | 5 MiB failed |
| --- | --- | --- | --- | --- |
| `even`, seed 16, second constants | `joined` | 1.73; 2.30 | 4 of 772 | 14 of 115 |
| Seed 21, a cap of 12 and a higher factor | `joined` | 1.77; 2.57 | 3 of 757 | 10 of 130 |
| Seed 22, with 158 doors | `joined` | 1.83; 2.30 | 0 of 777 | 0 of 129 |
| Seed 23, with 133 | `joined` | 1.90; 2.39 | **3** of 771 | **15** of 134 |
| Seed 24, with 154 | `joined` | 1.86; 2.34 | 0 of 757 | 2 of 118 |
| Seed 22 | `settled` | 1.85; **3.45** | **39** of 777 | **34** of 129 |
| `even` with 300 routers, seed 5, simulated tunnels | `fresh` | 1.47; 4.95 | 0 of 106 | 6 of 27 |
| | `joined` | 1.63; 2.36 | 0 | 0 |
| The first 40 s of `islands-600`, seed 5 | `fresh` | 2.02; 3.18 | 0 of 161 | 0 of 17 |
| | `joined` | **2.29; 3.54** | 0 | 0 |

No page failed in any of them.

Seed 24 ran again once [slot keys](slot-keys.md) were on. Pages took 1.07 s at the median and **2.07 s** at 99%, which misses the aim of 1.4 s. Downloads failed as before.
Of all requests, 3.3% still took two round trips, and that is enough to set the slowest 1%. The load begins 15 s after all routers restart, which may be why. We did not trace it.

**The aim is met on two meshes of three.** Together they lose 4.5% of 5 MiB. The estimate counts doors, and takes each to stand for as many routers. Seed 23 has 15 routers for each door, where seed 22 has under 13, so its tolls are too low. A router cannot count routers, and we know no other count that a stranger could not raise.

**Tolls cost a calm page 10 to 13%,** as the medians of the small mesh and of `islands-600` show. Over half of that is padding. In `islands-600` it buys only quicker downloads: 99% of 1 MiB took 8.5 s against 13.1.
We took that for the sake of the meshes that fail without tolls: [among 9,000 real routers on shared uplinks](where-the-time-goes.md), 2.6% of pages did. A real run is over long before its first toll, so the lab's figures for real routers do not show this cost.

Tolls settle in four to five hours, for about 1.5 updates a second from each router. In the seventh hour, one router in seven to twenty still made a step, mostly down.

### Leaks

Stronger tolls name more owners, so the padding rose from 24 to 48 ms. These are the best possible guesses, with ten sets of observers, or five in the last two rows.

| Owners named (M) | Seed 14 | 16 | 21 |
| --- | --- | --- | --- |
| No tolls | 7.04% | 7.13% | 7.34% |
| Today's tolls, and 32 ms | 7.36% | 7.06% | 7.47% |
| **And 48 ms** | 7.06% | 6.73% | 7.18% |
| No tolls, and observers claim wide lines | | 8.89% | 8.63% |
| Today's, and observers claim wide lines and take no toll | | 9.27% | 9.38% |

**So observers who change their routers gain up to 0.75 points by tolls.** One can also raise an honest friend's toll, with a door that only that friend reaches. In the two ways that we tried, that named fewer owners than taking no toll alone, since routes then shun the observer too. A cleverer choice may exist.

The studies had [the manual's flags](../docs/lab.md#leak-studies) and seed 1. All had 1,000 routers but J, which had 2,000 in place of 9,000. A had `--lure 300`. A figure is the percentage named by the best analysis of its kind, with its 95% interval.

| Study | Observers name | No tolls | `joined` | `settled` |
| --- | --- | --- | --- | --- |
| A, `--coalitions 20 --owners 300` | An owner, by visiting | 4.6 (4.1 to 5.1) | 4.4 (3.9 to 5.0) | 4.2 (3.7 to 4.8) |
| | An owner, as its guard | 0.14 (0.07 to 0.28) | 0.19 (0.11 to 0.34) | 0.12 (0.06 to 0.25) |
| | A reader | 4.9 (4.4 to 5.5) | 4.9 (4.4 to 5.5) | 4.9 (4.3 to 5.5) |
| H | An owner, by watching real readers | 0.23 (0.13 to 0.41) | 0.17 (0.08 to 0.33) | 0.21 (0.11 to 0.38) |
| | An owner, as its guard | 0.10 (0.03 to 0.32) | 0.25 (0.12 to 0.52) | 0.12 (0.05 to 0.34) |
| | What a friend reads: by sizes; pooled | 9.2; 25 (22 to 28) | 9.4; 19 (16 to 22) | 9.5; 20 (17 to 23) |
| J | A crowded owner | 3.5 (2.4 to 5.1) | 4.2 (3.0 to 5.9) | Not run |
| N | The same | 4.4 (3.2 to 6.2) | 5.6 (4.2 to 7.5) | Not run |
| N, `--coalitions 20 --owners 100` | The same | 4.6 (3.7 to 5.6) | 4.3 (3.5 to 5.3) | Not run |
| C | An owner in a day, by visiting | 7.7 (6.4 to 9.2) | Not run | 6.3 (5.1 to 7.7) |
| | The same, also noting when the site is down | 11.7 (10.1 to 13.6) | Not run | 9.3 (7.9 to 10.9) |

**Four coalitions are too few to compare two routings.** With four, A gave 4.4% without tolls, 5.0% with the second constants and 5.4% with a cap of 12, all `joined`. Readers went from 5.4 to 5.2 and 6.6%, and `settled` gave owners 4.3 and 4.1%.
Nearly every owner who is named has an observer as its first hop, and tolls change which routers are first hops to many. The intervals leave out that luck. With twenty coalitions every router observes in one, so it cancels. J and N rose in the same way with four, and N did not with twenty. We chose that form after seeing the rise, and did not run it with the earlier constants.

The analyses expect shortest paths, so they understate `settled`, where a tenth of the legs are not. The model, which knows each path, gave 7.41% for it on seed 21, and the same without tolls.
Study C packs a day's failures into an hour, in which tolls take only four steps. Nobody has measured how many more routers a leg meets while tolls move for weeks.

### Observers who measure a leg's width

A visitor can time downloads, and observers know each router's uplink. The analysis `traffic-width` is told the narrowest line of each leg, up to 100 Mbit/s, and doubts suspects whose leg would have another.
With tolls it names 6.1% (4.6 to 8.1) in J, 7.6% (5.9 to 9.7) in N and 9.4% (8.0 to 11.1) in C, which is a third to a half more than the clock alone. N with twenty coalitions gave 6.1% (5.1 to 7.3) without tolls, and 4.6% (3.8 to 5.7) with them.
The best possible guess on `lanternwick-steady` without tolls is 8.6%, against 6.1% (M).

### Not done

- `even` at full size with simulated tunnels, `islands-9000` and `lanternwick-steady` with today's constants, and any run of real routers that is long enough for tolls.
- The report's explanations still assume paths without tolls.
- The lab still tells routers their uplinks unless it has `--unknown-uplinks`. Changing that would move every seeded test and every published figure at once. The audit's routers have never had `uplink_mbit`.
