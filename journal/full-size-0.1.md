# Full size and the baseline, in 0.1

These are the manual's two pages of measurements as they stood in 0.1.2, kept as the record that 0.2 is compared with.

## The main job

A member fetches a document from a hidden service while routers fail. lab.md says how that is played and scored.

### 9,000 real routers at full load

`lanternwick-steady`, load `main`, with default settings: 9,000 processes and 25,000 blocks on 130 virtual machines of 8 cores, with an MTU
of 1,500. It is one run of commit 27c6345; [the commands and summary](reports/run-steady-0.1.txt) are kept. The machines averaged 40% CPU and
the busiest 69%. Six were flagged as saturated, and 0.3% of packets were over 5 ms late. Their processors may differ in speed.

| Figure | Aim | Result |
| --- | --- | --- |
| Misdelivered, wrong bytes, lost claims, disagreements | 0 | 0 |
| 50 KiB, failed | under 0.1% | 0 of 139,568 |
| 50 KiB, median | 1.2 s | 1.04 s |
| 50 KiB, slowest 1% | 3 s | 1.60 s |
| 50 KiB, slowest 0.1% | 8 s | 4.41 s |
| 1 MiB, median | 3 s | 2.64 s; 9% failed, and 16% of 5 MiB |
| Delivered, of 1.97 Gbit/s scored | 1.9 | **1.77** |
| Outage after each of three lone failures, median | 2.5 s | 2.4, **2.6 and 2.7 s** |
| The same, worst | 6 s | 3.5 s for routes and tethers; **21 s** for a fetch's longest silence, whatever its cause |
| From starting all at once, until all blocks route | | 122 s |
| Largest router | | 97 MiB |

Misses are in bold. Counted from the run's journals, six busy owners had 88% of the failed 1 MiB fetches. Their first legs are the likely limit, and so their draw of guards:
a run of a1bcbe4 lost 6%, partly at other owners. The longest silence was the second try of a download from the most fetched block. The baseline has not been run at this size. failures.md has the other two workloads.

### The same, simulated

This is the shipped code with its real tunnels, in virtual time, on `lanternwick-steady` with all its routers, faults and 2 Gbit/s.
The traffic is folded onto 1,300 blocks, so routing has a twentieth of its real work, and computing takes
no time. It is one run of commit 14366af, which took 22,000 CPU-seconds and 13 GiB;
[the commands and summary](reports/sim-steady-folded-0.1.txt) are kept. The table takes `main-hot` and `main-rest` together, from the journal's waits.

| Figure | Aim | Result |
| --- | --- | --- |
| 50 KiB, failed | under 0.1% | 0 of 139,529 |
| 50 KiB, median | 1.2 s | 0.99 s |
| 50 KiB, slowest 1% | 3 s | 1.66 s |
| 50 KiB, slowest 0.1% | 8 s | **11.6 s** |
| 1 MiB, median | 3 s | 2.6 s; 5% failed |
| Delivered, of 1.97 Gbit/s scored | 1.9 | **1.81** |
| Outage after each of three lone failures, median | 2.5 s | 1.1 to 1.7 s |
| The same, worst | 6 s | 3.5 s for routes and tethers; **6.1 s** for a fetch's longest silence, whatever its cause |

The misses, in bold, come mostly from the few most fetched blocks. Each is asked for more than its first leg carries, so its downloads
wait or fail, and wider legs would [show more of its owner](busy-blocks.md). Of the 50 KiB fetches over 3 s, two in three were at three
such blocks, in spells of 20 to 40 s. Among the 300 hottest blocks alone, the slowest 1% took 4.7 s.

### One machine, real processes

Every router is a `wick` process with default settings, on a virtual machine with 32 AMD EPYC cores and 126 GiB that ran nothing
else (Go 1.26.8, 20,000 open files). Each seed is a different graph, load and set of faults, and none had been tuned on. It was played
once by the baseline, commit 5b4c9a6, and then once by the commit named. Every run is listed.

All have Lanternwick's blocks and fetches per router, and 60 s of five times its churn. A fetch fails after 30 s. Waits are in seconds,
and a dash is a percentile that falls on a failed fetch. No run misdelivered, gave a wrong byte, lost a claim or disagreed on one.

    git worktree add ../baseline 5b4c9a6
    (cd ../baseline && CGO_ENABLED=0 go build -o bin/ ./cmd/wick)
    CGO_ENABLED=0 go build -o bin/ ./cmd/...

Below, `WICK` is `bin/wick` or `../baseline/bin/wick`. Memory is the largest router's. CPU is the machine's busiest 10 s.

#### 300 routers

    bin/wick-lab bench --wick WICK --seed SEED --warmup 60s

| Seed | Build | 50 KiB: failed | Median | 99% | 1 MiB: failed | Median | 99% | 5 MiB: failed | Mbit/s delivered | MiB | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | Baseline | 0 of 1,275 | 1.29 | 2.27 | 0 of 214 | 3.7 | 7.7 | 0 of 28 | 58 of 58 | 21 | 26% |
| | cd5677b | 0 | 0.67 | 1.55 | 0 | 2.1 | 12.8 | 2 | 57 | 10 | 22% |
| 7102 | Baseline | 0 of 1,395 | 1.37 | 3.15 | 27 of 222 | 3.5 | - | 11 of 43 | 59 of 71 | 103 | 25% |
| | cd5677b | 0 | 0.67 | 1.70 | 27 | 2.3 | - | 13 | 58 | 36 | 22% |
| 7103 | Baseline | 0 of 1,364 | 1.17 | 2.84 | 0 of 218 | 3.2 | 10.7 | 3 of 28 | 57 of 59 | 41 | 22% |
| | cd5677b | 0 | 0.64 | 1.33 | 0 | 1.9 | 22.7 | 3 | 57 | 19 | 22% |

#### 800 and 1,000 routers

    bin/wick-lab generate w.json --routers N --seed SEED --duration 60s --deadline 30s --churn 5 --lone-failures 1 --observers 0
    bin/wick-lab run w.json --wick WICK --seed SEED --warmup 90s --out out

One router is killed 35 s before the churn begins. "Outage" is the longest that followed; the other columns cover the churn.

| Routers, seed | Build | 50 KiB: failed | Median | 99% | 99.9% | 1 MiB: failed | Median | 5 MiB: failed | Mbit/s delivered | Outage | MiB | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 800, 7302 | Baseline | 0 of 3,824 | 1.48 | 3.12 | 4.97 | 108 of 587 | 4.3 | 25 of 83 | 134 of 166 | 10.1 | 133 | 71% |
| | ee4f058 | 0 | 0.77 | 1.95 | 3.45 | 99 | 2.9 | 29 | 132 | 4.6 | 61 | 71% |
| 800, 7303 | Baseline | 0 of 3,792 | 1.59 | 2.96 | 4.09 | 62 of 562 | 4.3 | 36 of 110 | 148 of 181 | 12.4 | 177 | 69% |
| | ee4f058, saturated | 0 | 0.90 | 1.97 | 3.42 | 82 | 3.0 | 41 | 141 | 4.6 | 87 | 76% |
| 1,000, 7301 | Baseline, saturated | 0 of 4,809 | 1.68 | 3.84 | 5.20 | 75 of 718 | 4.4 | 24 of 119 | 189 of 216 | 11.3 | 154 | 87% |
| | ee4f058, saturated | 1 | 0.84 | 2.25 | 3.23 | 80 | 2.8 | 24 | 188 | 4.1 | 49 | 84% |

So 32 cores carry 800 routers. With 1,000, the lab delivered 4.6% (baseline) and 1.1% of packets more than 5 ms late. In the saturated
run of 800 it was 16%, because the virtual machine waited 1,000 s in all for its host's processors; the other runs of 800 waited 5 to 37 s.

#### A long thin graph and a lossy one

    bin/wick-lab generate w.json --shape SHAPE --routers 200 --seed SEED --duration 60s --deadline 30s --churn 5 --lone-failures 1 --observers 0
    bin/wick-lab run w.json --wick WICK --seed SEED --warmup 45s --out out

The two shapes ran at the same time, each pinned to 16 cores. The machine peaked at 35% CPU, and no run was saturated.

| Shape, seed | Build | 50 KiB: failed | Median | 99% | 1 MiB: failed | Median | 5 MiB: failed | Mbit/s delivered | Outage | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| lossy, 7201 | Baseline | 0 of 979 | 1.72 | 3.31 | 26 of 144 | 5.0 | 8 of 25 | 35 of 44 | 11.3 | 87 |
| | 9de90b0 | 0 | 0.92 | 1.53 | 0 | 3.0 | 0 | 44 | 2.5 | 16 |
| lossy, 7202 | Baseline | 0 of 975 | 1.78 | 3.78 | 0 of 158 | 5.0 | 5 of 23 | 41 of 45 | 3.4 | 48 |
| | 9de90b0 | 0 | 0.94 | 2.53 | 0 | 2.9 | 3 | 43 | 3.6 | 17 |
| lossy, 7203 | Baseline | 0 of 964 | 1.55 | 3.66 | 26 of 153 | 4.6 | 13 of 30 | 36 of 49 | 2.9 | 110 |
| | 9de90b0 | 0 | 0.87 | 2.91 | 0 | 2.4 | 3 | 47 | 2.3 | 16 |
| thin, 7201 | Baseline | 62 of 945 | 4.39 | - | 115 of 162 | - | 15 of 17 | 14 of 41 | 15.4 | 163 |
| | 9de90b0 | 0 | 1.87 | 20.6 | 107 | - | 16 | 15 | 5.8 | 88 |
| thin, 7202 | Baseline | 496 of 990 | - | - | 120 of 155 | - | 19 of 19 | 8 of 42 | 25.2 | 176 |
| | 9de90b0 | 0 | 1.64 | 6.7 | 63 | 12.2 | 16 | 22 | 6.3 | 40 |
| thin, 7203 | Baseline | 0 of 959 | 3.32 | 12.0 | 85 of 166 | - | 25 of 33 | 24 of 53 | 16.5 | 84 |
| | 9de90b0 | 0 | 1.74 | 18.8 | 84 | - | 27 | 22 | 5.1 | 81 |

#### What fails

- **Large files from the busiest owners.** In each run of 800 or 1,000 routers, two owners were answering over three quarters of the
  fetches that ran out of time. Each is asked for 15 to 22 Mbit/s. An owner sends all its blocks' files along one path to its guard, which
  is as slow as its slowest link. Their 50 KiB pages still arrive.
- **The thin graph is overloaded.** Even straight from owner to reader, its load would take 72 to 103% of the narrowest cut, and the way
  through guard and herald is longer. With 9de90b0, the two slowest pages of each run got their first byte within 4.5 s, and took up to 23 s.
- **One page, with 1,000 routers.** It got a first byte, and then neither the rest nor an error within 30 s, so the reader did not try
  again. One of its block's two holders was killed 0.45 s after it began, and the other was overloaded. Which one answered is not known. A second holder
  can finish such a page only if it has the same bytes, and the lab's answers name their holder.

## A split, a big owner and a withdrawal, at full size

Two workloads with 9,000 real processes, 25,000 blocks and 2 Gbit/s. Each section is one run on virtual machines of 8 cores, with an MTU
of 1,500. Their processors may differ in speed. The main job has the third workload, and simulation.md the loop checks.

### A split

In `lanternwick-split`, 450 routers flap for three minutes. Meanwhile two fifths of the mesh are cut off for 100 s, with 200 rival claims, 60 new ones and 20
forgers. Commit 27c6345, on 130 machines; [the commands and summary](reports/run-split-0.1.txt) are kept.

| Figure | Aim | Result |
| --- | --- | --- |
| Misdelivered, wrong bytes, lost claims | 0 | 0 |
| Routers with a worse claim, 30 s after the heal | 0 | 0, in 2,414,140 pairs of a router and a block |
| Last request at a losing rival | 30 s | 0.3 s after the heal |
| Largest router | Bounded | 66 MiB after all started in one second, and 109 MiB at most |
| 50 KiB, failed | | 156 of 160,288; 152 of them at the hundred most fetched blocks |
| 50 KiB, median and slowest 1% | | 1.25 s and 39 s |
| Delivered, of 1.45 Gbit/s scored | | 1.18 |
| The 260 claims, until saved | | Median 1.5 s, longest 21.6 s |

**The machines were saturated** for about 20 s after the split and again after the heal: each event changes the route to most blocks at every router, and a
router here has a tenth of a core. Their mean CPU was 54%, and 120 of them were flagged. Hardly a fetch ends in those spells, so the slowest 1% describes the machines.
No run with more processors has been made. Routers that were still flapping are not counted until they have been up for 30 s.

### A big owner

In `lanternwick-big-owner`, the holder of 300 blocks is dead for 90 s, and later for 5 s. Commit 93a1da2, on 118 machines; [the commands and summary](reports/run-big-owner-0.1.txt)
are kept. The machines averaged 36% CPU and the busiest 67%. Nine of them stalled for 0.4 to 1.1 s, just before the second death.

| Event | Updates in the whole mesh, within 30 s | For each of about 25,900 blocks and doors |
| --- | --- | --- |
| It dies | 2.5 million | 97 |
| It returns | 1.4 million | 53 |
| It dies and returns again | 3.1 million | 121 |

That is the repair which any router's death causes. A new beacon for each of its blocks, or their withdrawal, would have cost at least 12 million more. The machines' stall cost another 9.4 million.
A real run cannot count updates by block, so the simulator does.

| Figure | Result |
| --- | --- |
| Misdelivered, wrong bytes, lost claims, disagreements | 0 |
| Longest outage after its deaths | 7.0 s |
| Other owners' 50 KiB: failed, median, slowest 1% | 0 of 178,418; 1.01 s; 1.44 s |
| Its own 50 KiB: failed, median | **53 of 2,073**; 3.4 s |
| Largest router | 113 MiB |

Its readers ask for 30 pages a second, and 1,800 are waiting when it returns. Its legs to its guards carried 25 to 63 a second, so the queue lasted until the load ended. The
53 failures were all asked for in the first 10 s after its return.

### A withdrawal

The same workload with `--legs 0`, so that every holder originates its blocks and the death withdraws 300. Commit 27c6345, on 130 machines; [the commands and summary](reports/run-withdrawal-0.1.txt)
are kept. The machines averaged 24% CPU and the busiest 49%. One was flagged as saturated.

| Figure | Aim | Result |
| --- | --- | --- |
| Updates for each of the 300 blocks and each of 41,194 link directions | 4 | At most 2.77. That is all 34 million updates until it returns, repairs to other blocks included |
| Its routes are gone from all 8,999 routers | 30 s | After 4.0 s |
| Longest outage of other blocks | | 3.5 s |
| Misdelivered, wrong bytes, lost claims, disagreements | 0 | 0 |
| Failed fetches, of any size | | 0 |
| Other owners' 50 KiB: median, slowest 1% | | 0.45 s; 0.78 s |
| Its own 50 KiB, slowest 1% | | 24 s, while the queue from its absence drains |
| Delivered | | All 2.03 Gbit/s |
| Largest router | | 132 MiB |

A loop cannot be seen from outside a router. It needs routes, so none outlasted those 4 s; the simulator finds none at all, and has Bellman-Ford and Babel beside it.
The waits also show what hiding costs: with two legs a page takes about twice as long.
