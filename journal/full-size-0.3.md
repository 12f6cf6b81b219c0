# 0.3 at full size

In [0.2](full-size-0.2.md) pages starved on full links, and two runs broke promise 3. Since then links send [the shortest transfer first](shortest-first.md), [only the reader retries](only-the-reader-retries.md), and packets travel in [trains](trains.md).
These runs, with 9,000 real routers, were to show what that had gained. **The main job's slowest 1% fell from 1.69 to 1.31 s. The same two workloads broke promise 3 again, and the big owner fared much worse.**

Every figure is one run of 48179ff, and none was repeated. [The manual](figures/main-job.md) has the commands, the targets and the reports. The columns are not like for like.
0.2 had 112 machines of 8 cores, and none was left out. Here the steady run and the split had the best 92 of 104, and the ring and the big owner the best 62 of 68, to save machine time.

## The steady workload

| Figure | 0.2 | [b26f024, first 220 s](lab-machines.md) | 0.3 |
| --- | --- | --- | --- |
| Pages: median, 99%, 99.9% | 1.06, 1.69, 5.28 s | 0.99, 1.41, 2.28 s | 0.98, 1.31, 2.53 s |
| The same, with lone failures only | 1.05, 1.49, 2.34 s | 0.99, 1.40, 1.74 s | 0.96, 1.27, 1.48 s |
| Failed: pages, 1 MiB, 5 MiB | 0, 4.0%, 10.8% | 0, 1.6%, 7.0% | 0, 2.3%, 12.5% |
| Delivered, Gbit/s | 1.85 | 1.89 | 1.86 |
| Longest silence after a lone failure | 7.8 s | 17.1 s | 4.9 s |
| Routers' cores; the lab's | 167; 119 | 139; 80, all under load | 121; 71 |
| Packets over 5 ms late | 1.8% | 2.1% | 0.5% |
| Machines that lost over a fifth of their time | Not recorded | 6 | 1 |

**The last 100 ms probably came from the machines, and not from the routers.** In b26f024's run, pages that avoided the five latest machines had a slowest 1% of 1.27 s. Here they had 1.29 s.
The simulator gave 1.23 s, so the gap to it is now 75 ms, and the report puts 92 ms of the pages near 99% down to late and stalled machines.

Failed downloads seem to follow the draw of guards. In both runs on large machines the most fetched block's path crossed a line of 25 Mbit/s, though not the same one. The simulator's draw failed 9 of 12,710 fetches of 1 MiB in the first part, where this run failed 283.
So we cannot tell 1.86 from 1.89 Gbit/s with one run of each.

## On machines of one core

| Figure | 0.2, on 1,000 | 0.3, on the best 750 of 770 |
| --- | --- | --- |
| Pages: failed, median, 99%, 99.9% | 44; 1.53, 13.5, 35.2 s | 0; 1.08, 1.89, 3.27 s |
| Mean CPU; machines saturated | 73%; all | 49%; 361 |
| Packets over 5 ms late | 22% | 2.3% |
| Routers' cores; the lab's | 158; 198 | 113; 83 |

Machine time allowed no more than 770, because starting them took 8.5 minutes, which is longer than the run. Time 0 came 82 s after the command, where we had allowed for less, so the deadline cut the closing census short.
The report's outage of 10.3 s after the death at 40 s is one of a second, from 49.3 s. The lab dates any outage that starts within 10 s of a failure back to it.

## The harder workloads

| Workload | Figure | 0.2 | 0.3 |
| --- | --- | --- | --- |
| Split | Pages: failed, median, 99% | 0; 1.15 s; 18.7 s | 3; 1.09 s; 10.7 s |
| | Updates | 253 million | 526 million |
| | Longest until a claim is saved | 3.4 s | 18.8 s |
| Ring (0.2: all 360 s; 0.3: the first 110) | Pages: failed, median, 99% | 29; 2.5 s; 43 s | 1; 2.0 s; 28.8 s |
| | Longest silence after the second cut | 36.5 s | 53.6 s |
| Big owner | Its pages: failed, median | 0; 7.0 s | 653; 31.6 s |
| | Other pages: failed, 99% | 240; 2.21 s | 0; 1.83 s |
| | Longest silence after its first death | 38.9 s | 32.2 s |
| | Largest router | 107 MiB | 374 MiB |

[The manual](figures/failures.md) has what the records show of each. They have one thing in common, which is that retries were 42 to 75% of all hellos, against 9% in the steady run.

### A dead owner's readers

The report blamed slow tunnels on three links, and all three led into one router. Its machine's records named that router as the owner's guard, and gave the rest:

| Second | 15 | 35 | 55 | 75 | 105 | 135 | 165 | 225 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Retries a second, in the whole mesh | 35 | 315 | 621 | 962 | 1,487 | 665 | 151 | 1,410 |
| Largest router on the guard's machine, 4 s before, MiB | 31 | 41 | 90 | 210 | 309 | 221 | 174 | 105 |

About 1,800 streams were waiting at the peak, so each sent a hello every 1.2 s. We had [stopped the back-off at 1.5 timeouts](only-the-reader-retries.md#wrong-guesses), so that a lone stream would notice the end of an outage quickly.
The window limits one reader's hellos, but here nearly every stream had a reader of its own. 5dc0a5d backs off while the guard says that its holder is away. There was no time left to play it at full size, so **we do not know that it is enough**.
It does nothing for the ring, where no holder is away.

## Wrong guesses

**That the ring could do with 62 machines.** b26f024 had passed on 100, with a slowest 1% of 4.9 s, and we expected only some more lateness. The gates instead fell behind for good about 25 s after the cut.
The build and the machines had both changed, so the run cannot say which matters. A router that does not recover from a short lack of processor time is at fault either way.

**That a simulated pass meant a real one.** The simulator gave 4.1 s for the ring, and a silence of 4.2 s for the big owner. Its warning was in a note at the foot of the report: 221,000 and 116,000 flows at one router, against 16,000 in the steady run.
Flows cost it no simulated time, but they did cost real time: a simulated second of the big owner took 10 s at the end, and 6 at the start. The split slowed from 5 s to 25, and never finished.

**That the steady run and the ring were enough of a rehearsal.** The big owner and the split were first played at full size on the final build, when there was no time left to mend and play them again.

## The ring again

After the mends for [starved routers](starved-routers.md) and [retries](dead-owners.md), the machine time that was left paid for one more run. We chose the ring, since its cause was the least certain, and gave it no more machines than before.

| Figure | [48179ff, 62 machines](reports/run-islands-48179ff.txt) | [628fed3, 60 machines](figures/reports/run-islands.txt) |
| --- | --- | --- |
| Pages: failed, median, 99% | 1; 2.0 s; 28.8 s | 0; 1.8 s; 4.8 s |
| Downloads that failed | 547 | 2 |
| Longest silence after the second cut | 53.6 s | 17.8 s |
| Retries | 57,371 | 19,925 |
| Routing updates over 30 s after that cut | 82 million | 23,469 |
| Routers' cores; the lab's | 115; 67 | 88; 60 |
| Largest router | 204 MiB | 103 MiB |
| Time stolen by the machines' hosts | 3.1% | 1.8% |

It is one run, of many changes at once, and these machines lost less to their hosts. The small runs in the two entries give each change alone.
