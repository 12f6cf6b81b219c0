# 0.2 at full size

Routing per block broke 0.1.2 in a split and on a ring of islands, so 0.2 [routes to doors](door-routes.md) and keeps [a directory](directory.md). These runs, with 9,000 real routers,
were to show what that and the work on speed had gained. **Routing updates fell 20 to 130 times in the three workloads that had most. Calm pages are no quicker, and two runs broke promise 3.**

Every figure is one run, and none was repeated. The new ones are of 7a0d8ad; their reports have the commands: [steady](reports/run-steady-0.2.txt), [on 1,000 machines](reports/run-steady-1000-machines-0.2.txt), [the split](reports/run-split-0.2.txt), [the ring](reports/run-islands-0.2.txt) and [the big owner](reports/run-big-owner-0.2.txt). So do the simulator's, of [the split](reports/sim-split-0.2.txt), [the ring](reports/sim-islands-0.2.txt) and [the big owner](reports/sim-big-owner-0.2.txt). The old ones are from [0.1's pages](full-size-0.1.md).
The columns are not like for like:

- 0.1.2 had 130 machines of 8 cores (118 for the big owner), and 0.2 had 112.
- 0.2 reads through an entry door, which 0.1.2 did not.
- 0.2 started from filled disks, with heralds that the lab drew, and its load began about 35 s after the start. 0.1.2 started from empty ones, and took over two minutes.
- The forgers of 0.2 also draw and swallow the flows to their targets' heralds.
- 0.1.2's ring was a like graph, not this file, and its report was not kept here.

Two changes came after the measured build: no fallback heralds while the mesh is slow (2ec486f), and one reading of a large file for a crowd (8c8e494). The first may bear on the
overloads below. That was not measured.

## The steady workload

| Figure | 0.1.2 | 0.2, 60 s (5c30cd4) | 0.2 | 0.2 on 1,000 single cores (0b17b2b) |
| --- | --- | --- | --- | --- |
| 50 KiB: failed | 0 of 139,568 | 0 of 29,799 | 0 of 139,568 | 44 of 139,568 |
| 50 KiB: median, 99%, 99.9% | 1.04, 1.60, 4.41 s | 1.01, 1.38, 2.44 s | 1.06, 1.69, 5.28 s | 1.53, 13.5, 35.2 s |
| The same, with lone failures only | 1.03, 1.45, 1.70 s | | 1.05, 1.49, 2.34 s | 1.36, 3.07, 15.1 s |
| 1 MiB: failed, median | 9.0%, 2.64 s | 2.6%, 2.36 s | 4.0%, 2.55 s | 6.6%, 3.95 s |
| 5 MiB: failed | 16% | 14% | 11% | 22% |
| Delivered, of 1.97 Gbit/s | 1.77 | 1.84 | 1.85 | 1.75 |
| Longest silence after a lone failure | 21.4 s | | 7.8 s | 21.3 s |
| Updates | 352 million | 2.6 million | 17.8 million | 26.4 million |
| Start from empty directories | 122 s | 157 s | | |
| Start from filled disks | | | 17.6 s | 22.5 s |
| Restart, until every block answers | | 17.1 s | 15.4 s | |
| Largest router | 97 MiB | 61 MiB | 92 MiB | 103 MiB |
| Routers' cores; µs a packet | 142; 31 | 127; 36 | 167; 37 | 158; 32 |
| Mean CPU; machines saturated | 40%; 6 of 130 | 38%; 2 of 112 | 53%; 41 of 112 | 73%; all |
| Packets over 5 ms late | 0.3% | 0.3% | 1.8% | 22% |

[The 60 s run](reports/run-short-5c30cd4.txt) was made before legs followed their door's padding radius. It promised more than the full run gave. It differs in build, length, start and
machines, so the gap cannot be put down to any one of them. In the full run one machine delivered 36% of its packets late, and three more over 10%.

The routers used more processor time than 0.1.2's had, on other machines; the aim was half as much. A cold start is slower, too.

The run on 1,000 machines was cut at 315 of 360 s, and its 434 open fetches count as failed. We expected nine routers to fit a core there as they do on larger machines. They did not:
71% of the traffic crossed between machines, against 31%, and the lab itself took 198 cores, against 119.

## The harder workloads

| Workload | Figure | 0.1.2 | 0.2 |
| --- | --- | --- | --- |
| Split | Updates | 8,003 million | 253 million |
| | Pages: failed, median, 99% | 156; 1.25 s; 39 s | 0; 1.15 s; 18.7 s |
| | Delivered, of 1.45 Gbit/s | 1.18 | 1.35 |
| | Longest until a claim is saved | 21.6 s | 3.4 s |
| | Last request at a losing rival, after the heal | 0.3 s | 2.5 s |
| | Mean CPU; machines saturated | 54%; 120 of 130 | 60%; 108 of 112 |
| Islands | Updates for the cut at 55 s | 2,760 million | 21 million |
| | Longest outage after it | 57 s | 10.3 s at holders; **36.5 s** of silence for a fetch |
| | Pages: failed, median, 99% | 1.1%; 2.6 s; failed | 0.03%; 2.5 s; 43 s |
| | Largest router | | 190 MiB |
| Big owner | Updates within 30 s of its death, its return, and both | 2.5, 1.4 and 3.1 million | 0.58, 0.11 and 0.33 million |
| | Longest outage after its deaths | 7.0 s | 24.6 s at holders; **38.9 s** of silence for a fetch |
| | Its pages: failed, median | 53; 3.4 s | 0; 7.0 s |
| | Other pages: failed, 99% | 0; 1.44 s | **240**; 2.21 s |
| | Delivered, of 2.03 Gbit/s | 1.81 | 1.87 |

**The simulator misled us about the tails.** With pages alone and free computing it gave 2.9 s for the split's slowest 1%, and 4.5 s for the ring's first 90 s. Its counts of updates were close:
216 and 20.5 million. Whether the downloads or the saturated machines make the difference was not separated.

**The ring.** The worst fetch was a page asked for 13.5 s after the cut, which arrived after 49 s. Of the fetches that were answered, three were silent for over 30 s and 131 for over 15 s.
Three pages asked for at 31 to 33 s, between the two cuts, failed as well. The ring delivered 0.72 of 0.92 Gbit/s, so overload is the first suspect.

**The big owner's run is worse than 0.1.2's, and mostly not because of the big owner.** About 226 of the 240 failed pages were at router 3786, with 111 blocks and 17 Mbit/s of demand. They were asked for from
4 s, before any failure, until about 110 s. The 25 earliest failures, 23 of them there, all got a first byte within 2.1 s and then never finished. That router called its blocks unreachable from 26 to 45 s, and its machine delivered only 0.8% of packets late.
The mesh also sent 415,000 updates in the 20 s before the death, so the 580,000 after it are not all the death's. Both may be left from the short warm-up, or from that router's draw of guards; neither was tested.
The silence that broke the promise was another holder's page, which stalled from 12.7 to 58.9 s. The death was at 20 s.
