# The main job at full size, after 0.7.0

## The questions for many machines

1. Among 9,000 routers with one pacer each, does a new order for downloads, or a way round crowded friends, deliver more bytes without slowing a page? Small meshes have no site that is busy enough to show it. One simulated mesh of that size takes 20 GiB and eight cores, and each design needs several fresh ones.
2. Of ten fresh simulated meshes of 9,000 routers, how many have a slowest 1% of pages over 2 s?
3. What do pages take among 9,000 real routers with the defaults, tolls and shared uplinks, in the steady workload, the split and the big owner's, and where does that time go?

[The order of downloads](due-downloads.md) answers the first. The simulations and the leak studies of [the wide metric](wide-doors.md) cost 183 core-hours, and the real runs 385.

## Ten fresh meshes

**Seven of ten had a slowest 1% of over 2 s, where the target allowed one.** They had the one pacer and the new order of downloads, but not the later changes to full legs. [Their table](wide-doors.md#speed) is beside that of the wide metric.
The other three took 1.6 to 1.9 s, the median was 1.17 to 1.20 s on all ten, and 90% of pages never took over 1.39 s. The worst mesh failed 700 of 29,791 pages.
We traced five of the seven. In each, nearly all slow pages were those of the busiest site, and of at most two others.

## 9,000 real routers

    wick-lab run workloads/NAME.json.gz --out out --hosts HOSTS --index N --seed SEED --unknown-uplinks --shared-uplinks --tolled --spares 16 --warmup 100s --settle 15s --census 2000 --until TIME

These are all the runs that we made. Each had the best 88 of the same 104 shared virtual machines of 8 cores. The time was 220 s for the steady workload, 230 s for the split and 180 s for the big owner.
0.7.0's runs were on other machines and drew other legs, so no pair differs only in the code. No run misdelivered a request, gave a wrong byte or lost a claim. **Bold figures miss their target.**

| `lanternwick-steady`, the load under churn | Stolen | Pages failed, of 81,240 | Median; 99%; 99.9%, s | The 110 s before, with lone failures | Bytes in time | Failed: 1 MiB; 5 MiB |
| --- | --- | --- | --- | --- | --- | --- |
| The target | | 0 | 1.35; 1.9 | | 90% | 18% of 5 MiB |
| [0.7.0](reports/final-steady-shared.txt) | 8% | 0 | 1.35; 2.47; 4.2 | 1.30; 2.17 | 88% | 5.6; 23% |
| [Run 1](reports/paced-steady-1.txt), 50f55d1c | 7% | 0 | 1.22; **3.50**; 12.1 | 1.16; 1.71 | 93% | 3.7; 15% |
| [Run 2](reports/paced-steady-2.txt), ea9c9a74 | 3% | **24** | 1.17; **2.70**; 30.8 | 1.14; 1.56 | 91% | 5.4; **18.1%** |

| Workload | Figure | Target | 0.7.0 | Now |
| --- | --- | --- | --- | --- |
| [The split](reports/paced-split.txt), 50f55d1c | Pages failed, of 110,828 | Under 50 | 645 | **314** |
| | Median; 99%, s | 8 for 99% | 1.8; 43 | 1.4; **32** |
| | Routing updates; the directory's bytes | | 368 million; 5.1 GB | 245 million; 4.2 GB |
| [The big owner](reports/paced-big-owner.txt), ea9c9a74 | Its pages failed, of 2,237 | 0 | 359 | **818** |
| | Other owners' pages: failed; median; 99%, s | 2.5 for 99% | 23; 1.4; 15.9 | 0; 1.15; 1.58 |

The build of run 1 and the split sent streams of claims by name, which was [taken out again](late-offers.md), so the directory's bytes are now somewhat higher.

**The main number is missed, and is worse in both runs than in 0.7.0's one.** The median is quicker, and so is the slowest 1% before the churn. Modems dropped 2,000 to 5,000 packets in a billion. The tail has one cause in each run.

- **Run 1's is the machines'.** Nineteen were saturated at some moment, and routers gave up 226 working links, 214 of them after 170 s. Over half of the slowest 1% of pages were two busy sites'.
- **Run 2's is one site's.** The second busiest had 1,203 of the slowest 1,634 pages and all 24 failures. The report puts them at one link of 10 Mbit/s, of which that site's pages alone need 7.
- **The big owner drew a first hop of 10 Mbit/s,** and its pages need 16. It finished 12 to 13 a second even before its outage, and 0.7.0's draw had finished 23. So the two counts say little about the code.
  Such a line could carry about 17. In [a simulation](bugs/big-owner-fails-pages.md), its own answers took the rest by crossing that router twice, and the bound on unbegun pages took nothing.
- **In the split,** three sites had 302 of the 314 failures, and 237 were asked for in the 15 s after the heal, when all that had waited came at once.

## Where the time goes

The limits are counted [as before](where-the-time-goes.md#the-runs). Run 2's median is 3.2 times what the lines allow with no hiding, and 1.4 times what wick's hiding allows.

| Median; 99%, s | |
| --- | --- |
| These lines, by the quickest path and with no hiding | 0.37; 0.58 |
| With wick's hiding, and no tolls, queues or failures | 0.86; 1.09 |
| Other owners in the big owner's run, which has no churn | 1.15; 1.58 |
| Run 2, under churn | 1.17; 2.70 |

The phases are measured, and the causes [inferred](explanations.md). Cells are mean ms of all loads, for the thousand pages nearest the median and nearest 99%.

| What the page did | 0.7.0: median | Near 99% | Run 1: median | Near 99% | Run 2: median | Near 99% |
| --- | --- | --- | --- | --- | --- | --- |
| *Until the holder is asked* | 637 | 884 | 601 | 1,678 | 577 | 834 |
| *Then until the first byte* | 534 | 873 | 485 | 945 | 478 | 789 |
| *Then until the last* | 156 | 592 | 100 | 262 | 97 | 348 |
| Travelled over about 48 links, of which 40 ms is sending | 761 | 837 | 760 | 718 | 750 | 835 |
| Waited in padding, which includes filler and computing | 350 | 367 | 244 | 258 | 251 | 261 |
| Waited in queues, or for a lost packet | 158 | 777 | 75 | 267 | 74 | 482 |
| Waited for late or stalled machines | 53 | 281 | 96 | 1,146 | 48 | 109 |
| Waited for a failure's repair, or a retry | 0 | 58 | 0 | 286 | 0 | 160 |
| Waited for a disk | 0 | 0 | 0 | 3 | 0 | 0 |
| Unexplained | 2 | 26 | 7 | 201 | 26 | 120 |
| All | 1,328 | 2,350 | 1,187 | 2,886 | 1,153 | 1,973 |

No padding has changed. That row takes whatever slows the median page without other evidence, so we take its fall of 100 ms for the modems' short queues, which the pacer has ended.

| The largest cause beyond distance and padding, among the slowest 1% | Run 1 | Run 2 |
| --- | --- | --- |
| A slower machine | 740 | 46 |
| More work: a full link or a slow tunnel | 107 | 667 |
| A failure | 144 | 286 |
| A retry, a silent tunnel or a forger | 461 | 117 |
| Unexplained | 182 | 518 |

In run 2, routers used 180 of the 704 cores, of which 66 were in the kernel. The lab used 80, hosts stole 3%, and 0.25% of the time was spent idle for a disk. About half was idle, waiting for packets.
0.7.0's routers had used 162 cores on its machines. [On one machine](#600-real-routers-in-turn-with-070), they now use about 6% more.

| Start of run 2, s | Half of the machines | 90% | The last |
| --- | --- | --- | --- |
| All routers launched | 0.2 | 0.3 | 0.4 |
| All tunnels up | 9.3 | 10.8 | 11.9 |
| All can ask for every block | 14.6 | 15.0 | 15.5 |
| All their sites can be reached | 16.1 | 16.8 | 17.1 |

## 600 real routers, in turn with 0.7.0

The two builds played each mesh in turn, on 32 cores that ran nothing else. A mesh this small has no tolls yet. A fetch fails after 30 s.

    wick-lab generate w.json --routers 600 --seed SEED --churn 5 --observers 0 --duration 60s --deadline 30s
    wick-lab run w.json --out out --seed SEED --settle 25s --shared-uplinks --unknown-uplinks

| Seed | Build | Pages failed, of about 2,850 | Median; 99%, ms | Bytes in time, % | Routers' cores |
| --- | --- | --- | --- | --- | --- |
| 82201 | 0.7.0, on a disturbed host | 0 | 1,236; 6,620 | 72 | 8.16 |
| | b731fb62 | 0 | 881; 1,565 | **68** | 7.82 |
| 82202 | 0.7.0 | 157 | 1,118; never | 64 | 7.93 |
| | b731fb62 | 0 | 808; 1,628 | 77 | **8.05** |
| 82203 | 0.7.0 | 78 | 1,313; never | 65 | 7.56 |
| | b731fb62 | 0 | 865; 1,798 | 71 | 7.25 |
| 82301 | 0.7.0 | 0 | 1,272; 5,247 | 66 | 6.87 |
| | 0ba1c9df | **270** | 948; **never** | **63** | **7.55** |
| 82302 | 0.7.0 | 172 | 1,213; never | 66 | 7.26 |
| | 0ba1c9df | 0 | 848; 5,469 | **64** | **7.45** |
| 82303 | 0.7.0 | 0 | 1,076; 3,446 | 67.3 | 7.10 |
| | 0ba1c9df | 0 | 846; 2,349 | **66.6** | **7.66** |

Bold figures are worse than 0.7.0's. b731fb62 has the pacer's first form, and 0ba1c9df all of this work. The median is 21 to 34% quicker in all six pairs, and the slowest 1% is quicker in five.
We did not trace the 270 failures. **Processor time was not to rise, and it has:** by 3 to 10% in the last three pairs, although the first three were level. Those last also delivered 1 to 3 points fewer of the bytes.
The two series had other seeds and hosts, so the earlier build then played the last three meshes in turn with today's code.

| Seed | Build | Pages failed | Median; 99%, ms | Bytes in time, % | Routers' cores |
| --- | --- | --- | --- | --- | --- |
| 82301 | b731fb62 | 29 | 859; 29,866 | 66 | 7.54 |
| | Today's | 0 | 939; 11,728 | 59 | 7.89 |
| 82302 | b731fb62 | 0 | 863; 2,731 | 72 | 7.39 |
| | Today's | 0 | 856; 20,254 | 70 | 7.81 |
| 82303 | b731fb62 | 0 | 802; 2,234 | 74 | 7.71 |
| | Today's | 0 | 794; 2,328 | 83 | 7.77 |

So the later changes cost about 4% of processor time. One build on one seed gave a slowest 1% of 5 and of 20 s, and on another 67 and 83% of the bytes, so single runs of these overloaded meshes rank neither tails nor bytes.

## What stands in the way

**The busiest three sites have 6% of all pages, so any one of them decides the slowest 1%.** Their pages need 13, 7 and 5 Mbit/s, on one leg each. Only 58% of well-connected routers' legs have 20 Mbit/s throughout.
No order or pacer carries more than a leg's narrowest router can, and [every wider default that we tried](wide-doors.md#what-stands-in-the-way) names more owners or gains little. An owner can choose `--wide-leg` or a depot.

Where no such site draws a narrow leg, distance and padding are 1.0 s of the median's 1.15, and the slowest 1% takes 1.6 to 1.7 s. Any further large gain there [costs secrecy](where-the-time-goes.md).
