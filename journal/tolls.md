# Tolls: spreading routes without counting traffic

**State.** Built, and off by default. The lab turns them on with `--age`. [What is missing](#before-they-go-on) is at the end.

**Problem.** On [shared uplinks](members-homes.md), half of the downloads of 5 MiB in `even` miss their minute. Shortest paths pile onto a few routers of 10 Mbit/s that happen to have good links.
The aim was under 3%, no failure of 1 MiB, and no more owners named. A router adds a *toll* of 0 to 8 to the cost of its links. The question is how it knows that it should, since no metric may depend on traffic.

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
| 14 | Present constants, `--age joined` | 1.75; 2.21 | 0 of 769 | **9 of 118** |
| 15 | The same | 1.74; 2.17 | 0 of 722 | **7 of 122** |
| 16 | The same | 1.73; 2.20 | 0 of 772 | **16 of 115** |

**The aim of 3% is missed.** The present constants, on seeds that they had not met, lose 6 to 14% of 5 MiB, and deliver 95 to 98% of the bytes. No page failed in any run. Seeds 11 to 16 were not run without tolls; 0.6.0 lost 47 to 62% on seeds 1 to 3.

**The first constants were tuned to seed 1.** They scaled the estimate down below 170 doors, to spare small meshes. That mesh has 174, and the next three had 147 to 160, so far too few routers took a toll. The scaling now begins at 128, and the factor is a fifth higher.

**Members who drew their guards before the tolls gain less,** as the row for `settled` shows. We did not trace it. A leg keeps its first hop when that is no longer the best, and then takes a random path, which heeds tolls little. That would also show its owner to more routers over time.

**Tolls settle in about three hours.** On seed 1, in each 38 minutes, they rose by 418, 517, 415, 170, 26 and 19 in all, and fell by 0, 62, 35, 32, 59 and 41. On seed 11 they stood still in the last, and on seeds 14 to 16 they made 35 to 55 steps among 2,000 routers. We did not run on to see whether those die out. Settling took about ten times the updates of a cold start on seed 1.

## Before they go on

1. Run the studies A, H, J and N with `--age settled` and `--age joined`, and C for legs that take random paths. The observers know all tolls. We began N and a small A, and had too little processor time to finish either.
2. Find what `settled` loses, and where the last downloads of `joined` wait.
3. Simulate `islands-9000`, a mesh of a few hundred routers, whose load the estimate overstates, and `even` without `--ideal`.
4. Make `Policy.Tolls` the default, and describe the padding in the protocol. The report's explanations do not know of tolls yet.
