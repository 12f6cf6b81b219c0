# Release 0.7.0 at full size

## The questions for many machines

1. Among 30,000 real routers, of which 30% sleep by turns, do 99% of pages arrive in 2.2 s, with under 0.01% failed, 220 cores and no router over 128 MiB? One machine holds 600 routers, and the simulator has no processor, disk or memory.
2. What do pages wait for among 9,000 real routers with this release's true defaults, which include measured uplinks and tolls, beside 0.6.0 on the same machines, and on shared uplinks?
3. First, on seven machines: does one machine's share of the 30,000 fit its disk and memory with today's records, and do routers that all start at once measure their uplinks rightly? One machine cannot run the 1,000 routers that tolls need without starving them.

## Playing the true defaults

Earlier runs told each router its uplink, and ended long before its first [toll](tolls.md). A member's router measures its uplink, and in a mesh that is some hours old about half of all routers have tolls, which lengthen paths and padding.

| Way to have tolls in a real run | Verdict |
| --- | --- |
| Wait for them | It takes five hours |
| A first start with the keepers at 200 times their pace, as in the simulator | Not built. It adds over two minutes and about 250 million updates to each run, and needs a changed router |
| Take them from the simulator | Not tried. Its 30,000 routers took 77 minutes without tolls |
| **Compute them from the map, and put them on the routers' disks** | `--tolled`. It takes about a minute on eight cores for 30,000 routers |

The lab uses the keepers' own rule for a step, but its own sums, so a test compares it with simulated routers. Among 100 of those, their tolls added up to 425 and the lab's to 463, and the differences to 46. Among 500 those figures were 1,637, 1,763 and 206.
So the lab's tolls are 8% higher than routers would set, at those sizes. Routers draw their guards after the tolls, as members do who join such a mesh. Those who upgrade keep older guards, and [gain less](tolls.md#what-settled-loses).

Each disk also has the uplink that its router would have measured earlier. The router measures again as it starts, and takes the new result if that is two grades off.
In [the trial](reports/0.7-trial.txt), all of 1,120 routers ended with their true grade. Among 30,000, which started on saturated machines, 92 ended too high and 32 too low.

## 30,000 routers

    wick-lab run workloads/lanternwick-30000.json.gz --out out --disks XFS --hosts HOSTS --index N --seed 70301 --unknown-uplinks --tolled --spares 8 --warmup 240s --settle 10s --census 2000

The whole workload was [played once](reports/0.7-30000.txt), at commit 3a556386, on the best 188 of 196 shared virtual machines of 8 AMD EPYC cores. That is 20 routers to a core. It cost 380 core-hours, and the trial 5.
Each link had the whole of its router's uplink. Hosts stole 12% of the machines' time, and 54% of the worst one's. 153 machines were saturated at some moment.

| Figure | Target | This run | [Before](growth.md#the-real-run), with 31 routers to a core and no tolls |
| --- | --- | --- | --- |
| Pages failed | Under 0.01% | 0 of 87,303 | 306 of 87,116 |
| Median; 99%; 99.9% | 2.2 s for 99% | 1.55; **3.82**; 17.0 s | 1.68; 5.56 s |
| The same on [punctual machines](where-the-time-goes.md#the-runs), which 48% of pages met | | 1.49; **2.77**; 8.7 s | |
| Downloads failed: 1 MiB; 5 MiB | | 0.7; 6.0% | 4.3; 11% |
| Routers' cores | 220 | **395** | 356 |
| Memory: mean; largest | 128 MiB for the largest | 51; **155 MiB** | 60; 133 MiB |
| Hellos that were retries | | 0.22 million | 2.4 million |
| A sleeper's first page: median; longest of 52 | | 14.4; 38.4 s | 9.5; 15.5 s |

No request was misdelivered, no byte wrong and no claim lost. **One target of four was met.** The row of punctual machines is from every third page.

**The waits.** Distance is 1.15 s of the median page, and 1.65 s at 99%. With padding, that leaves 0.3 s of the target for all else. Pages near 99% lost 1.8 s to late and stalled machines.
On punctual machines they still lost 0.9 s to those, since the choice looks only at a page's first 1.5 s, and 0.3 s to failures and retries. So better machines would come near the target, but this run does not show that they would meet it.
Of the 260 pages that took over 8 s, 114 had a reader or holder that had just come back. Nearly all of those ended 21 to 25 s after its return, since it [waits 20 s for a friend who is off](silence-outlasts-a-restart.md).
That wait alone decides the slowest 0.1% in a mesh with sleepers. Most of the other 146 met stalled machines.

### Processor time

Routers used 735 cores in the 10 s after 4,500 sleepers left at once, about 400 under load, and 217 in the last 10 s, when few fetches remained. Under load, routing sent 1.2 million updates a second.
In profiles of seven machines, routers spent 33% in the kernel, 17% in Go's runtime, 11% in routes, 7% in tunnels and 2% in pairings.

**Nearly all of that 11% was a mistake of 70ca7987.** To notice that it has rejoined the mesh, a router asked after every change of a route whether a third of all doors were out of reach. That looked up each of 2,400 doors.
At 9,000 routers and before that commit, routes had been 0.8%. No test or bench is large enough to show it.
The census now counts again only when the routes lost since its last count could add up to a third. A review among 2,400 doors then takes 20 ns in place of 159 µs. With the map's share, that is about 13% of the 395 cores, by the profile. The run was not repeated.

The rest is flat, and a packet cost 75 µs. So the target is missed even without that mistake.

### Memory

Two routers took 151 and 155 MiB, and the largest on any other machine 105. They grew alike, from 73 MiB, during the load's first 70 s.
We first suspected fallback heralds, and then a hub of the routes. Neither lay on those two machines. But the two guards of the busiest owner did, and it sleeps throughout while readers ask for it about 80 times a second.

Among 200 simulated routers, 30 such fetches a second left 5,182 hellos waiting at the guard, on 20,764 flows. Scaled to 80, each hello takes about 6 kB. This is [an open bug](bugs/sleeping-site-fills-its-guards.md).

## 9,000 routers

    wick-lab run workloads/lanternwick-steady.json.gz --out out --hosts HOSTS --index N --seed SEED --unknown-uplinks --tolled --spares 16 --warmup 100s --settle 15s --census 2000 --until 220s

These are all the runs that we made, in their order. They cost 511 core-hours. Each had the best 96 of the same 112 machines, chosen anew but for run 2, which had run 1's. They leave out the workload's last 80 s of load, as 0.5.0's runs did.
The build was 13d7e39d, which has the census's mend. 0.6.0 (51a7cbd3) ran under its own lab, which tells routers their uplinks, and it has no tolls.

| Pages of the load `main` | Seed | Stolen | Failed, of 81,240 | Median; 99%; 99.9%, s | On punctual machines: median; 99% | Downloads failed: 1 MiB; 5 MiB | Routers' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The target | | | 0 | 0.97; 1.30 | | | |
| [1. The defaults](reports/final-steady-1.txt) | 70411 | 11% | 0 | **1.24; 5.48**; 12.4 | 1.12; 1.60, of 29% | 3.3; 11% | 153 |
| [2. 0.6.0](reports/final-steady-by-51a7cbd3.txt) | 70411 | 13% | **698** | **1.86; 50.9**; over 60 | 1.79; 32.1, of 49% | 5.2; 11% | 123 |
| [3. Shared uplinks](reports/final-steady-shared.txt) | 70411 | 8% | 0 | **1.35; 2.47**; 4.20 | 1.31; 2.34, of 70% | 5.6; 23% | 162 |
| [4. The defaults](reports/final-steady-2.txt) | 70412 | 9% | 0 | **1.17; 1.80**; 3.70 | 1.13; 1.58, of 53% | 1.3; 5.9% | 152 |
| [5. The defaults](reports/final-steady-3.txt) | 70413 | 11% | 0 | **1.15; 1.72**; 3.29 | 1.13; 1.61, of 62% | 3.8; 9.5% | 154 |

**No run met either target for the wait, even on punctual machines.** That column is from every third page. Second trips met theirs, with 0.17 to 0.20% of requests against 0.5%.
No run misdelivered a request, gave a wrong byte or lost a claim. After a lone failure, no fetch of this release was silent for over 13.0 s. Its largest router took 87 MiB.

**Run 1's tail is the machines'.** Its first 110 s, which have only lone failures, gave 1.12 and 1.57 s, like those of runs 4 and 5. Then four machines stalled, and the report names them as the largest cause for at least 1,188 of the 1,634 slowest pages. Routers gave up 281 working links, against 2 and 8.

**0.6.0's tail is one site's.** All its failed pages were of one holder, through one guard, and it broke promise 3 twice, with 35 and 36 s. We infer that the holder [drew a narrow leg](bugs/crowd-exceeds-one-leg.md), which is chance, so one run does not show that this release is spared.
Without that holder, 0.6.0 took 1.86 and 3.65 s, and run 1 took 1.24 and 4.91. So the fair comparison is the median, which is 0.66 of 0.6.0's, and 0.63 on punctual machines. Routers used 1.24 times 0.6.0's processor time, where the aim was 1.2.

**Shared uplinks no longer lose pages.** The [last such run](where-the-time-goes.md#the-runs) lost 2,083, delivered 68% of the bytes and broke promise 3. This one lost none and delivered 88%.
It has tolls, measured uplinks, tunnels that yield to each other's pages, and better machines, and we cannot say what each gave. Downloads still wait at full links.

### Where the time goes

The causes are [inferred](explanations.md), now with the tolls in each estimated path. They are mean ms, of all loads but for the column of punctual machines.

| What the page did | Run 5: median | Near 99% | Near 99%, on punctual machines | Run 1: near 99% | Run 3: median | Run 3: near 99% | 0.6.0: median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Travelled over about 48 links, of which 40 ms is sending | 755 | 919 | 856 | 726 | 761 | 837 | 707 |
| Travelled a second time, for the handshake | 0 | 0 | 0 | 0 | 0 | 0 | 578 |
| Waited in padding, which includes filler and computing | 267 | 288 | 298 | 282 | 350 | 367 | 365 |
| Waited for late or stalled machines | 86 | 275 | 150 | 2,786 | 53 | 281 | 159 |
| Waited in queues, or for a lost packet | 21 | 100 | 177 | 126 | 158 | 777 | 35 |
| Waited for a failure's repair, or a retry | 0 | 9 | 119 | 206 | 0 | 58 | 0 |
| Unexplained | 8 | 22 | 55 | 55 | 2 | 26 | 3 |
| All | 1,139 | 1,618 | 1,654 | 4,190 | 1,328 | 2,350 | 1,851 |

Padding is whatever slows the median page without other evidence, so in run 3 it includes short queues that the lab did not record.

| Against the limits | Median; 99%, s | Run 5 is so many times that |
| --- | --- | --- |
| These lines, by the quickest path and with no hiding | 0.35; 0.55 | 3.3; 3.1 |
| [Today's hiding](where-the-time-goes.md#the-runs), with no tolls, queues or failures | 0.86; 1.09 | 1.3; 1.6 |
| The target | 0.97; 1.30 | 1.2; 1.3 |
| Real routers without tolls at 09fd872a, with both runs on punctual machines | 1.02; 1.40 | 1.11; 1.15 |

**With tolls, distance and padding alone are 1.02 s of the median page, so no machine could meet the target.** They were 0.92 s without. Tolls add about 45 ms of path and 55 of padding, by comparison with the earlier runs.
Where each link has its own uplink they buy nothing that we could see. We keep them for homes, where uplinks are shared.

In run 4's profiles, routers spent 37% in the kernel, 15% in Go's runtime, 9% in tunnels, 6% in pairings, 5% in AES and under 1% in routes. A packet cost 33 µs, against 29 with 0.6.0, and there were 7% more of them.

## Not done

- Nothing was played at full size after 13d7e39d, nor with guards that are older than the tolls.
- The split and the big owner were not played again.
- No run of this release had the same machines with and without tolls, so their cost is a comparison of different machines.
