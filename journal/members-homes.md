# A lab that is true to members' homes

**Problem.** The lab flattered wick in five ways, and work on speed that it measured would have tuned the wrong things.

| The lab | A home | How we knew |
| --- | --- | --- |
| Each link had its router's whole uplink | They share it | With a rough prototype of sharing, 9,000 routers delivered 78% of their load |
| A load stopped, and its backlog drained before the deadline | Readers go on | The same trials |
| A router was well or dead | It may swap, or its line may crawl | Among 24 real routers, one that stuttered made the slowest 1% take 15 s, and one that stopped 1.1 s |
| Sleepers slept at random, and no router remembered anything | Laptops close together at night | [Darkness](nights.md) took such a mesh down each evening, and no workload showed it |
| Every router was told its true rate | `uplink_mbit` is unknown by default | We found it while comparing the lab's settings with the defaults. Nobody had thought of it as a setting |

## 0.6.0's figures

The build is 51a7cbd3, with the lab's changes b5611733, 4d52cf91 and a0947a96 put on it. Its memory of doors has no count of rounds lasted, so that was left out.
Nothing in the router was tuned. Each row is **one simulation**, with the simulator's seed 1. Routers have the defaults, and so two round trips, but for two things: they are told their rates, and their sites
serve in islands. A row says where that differs. Every run is here. No request was misdelivered, no byte was wrong and no claim was lost.

Each `sim` had `--out out --observe=false --warmup 25s`, or 15 s for the meshes of 24 and 40 routers. *Own* means that each link has the whole uplink, and *shared* adds `--shared-uplinks`.

### The main job

    wick-lab sim workloads/lanternwick-steady.json.gz --ideal --until 100s [--under-load]

That is all 9,000 routers and 25,000 blocks, but **only the first 100 s** of 300, with three lone failures and none of the churn. Each took about an hour of processor time, and 17 GiB.
The rows under load are the same two journals scored again, since that flag changes no fetch. They have the first 40 s.

| Uplinks | Pages failed | Median; 99%, s | 1 MiB failed | 5 MiB failed | Bytes delivered |
| --- | --- | --- | --- | --- | --- |
| Own | 0 of 74,356 | 1.69; 2.20 | 32 of 11,593 | 109 of 1,767 | 97.6% |
| Shared | 122 | 1.86; 17.3 | 1,477 | 775 | 77.7% |
| Own, under load | 0 of 29,730 | 1.69; 2.20 | 18 of 4,654 | 68 of 697 | 96.3% |
| Shared, under load | 47 | 1.83; 7.7 | 724 | 402 | 71.5% |

**With shared uplinks the run broke promise 3.** A fetch got no byte for 35 s or more in the time after the kill at 40 s, although routes were repaired in 2 s. It was not traced. We take it for
[a full leg](bugs/crowd-exceeds-one-leg.md), since the check counts a silence whatever its cause.

The drain hid six points of lost bytes. But the later pages were the slower ones, so the backlog was still growing, and 40 s of it flatter the pages.
The demands below score only their first 20 or 30 s, and have the same flaw. Use `--duration` to confirm a target that is barely met.

### The three demands

    wick-lab generate even.json.gz --demand even --seed N
    wick-lab generate busy.json.gz --demand busy --mesh workloads/lanternwick-steady.json.gz --seed 1
    wick-lab generate lottery.json.gz --demand lottery --mesh workloads/lanternwick-steady.json.gz --seed 1
    wick-lab sim FILE --ideal

| Demand, seed | Uplinks | Pages failed | Median; 99%, s | 1 MiB failed | 5 MiB failed | Bytes delivered |
| --- | --- | --- | --- | --- | --- | --- |
| `even`, 1 | Own | 0 of 5,007 | 1.47; 1.78 | 0 of 727 | 0 of 116 | 100.0% |
| | Shared | 0 | 1.62; 3.06 | 75 | 59 | 76.2% |
| | Shared, without `--ideal` | 2 | 1.92; 12.10 | 88 | 48 | 78.9% |
| | Own, `--unknown-uplinks` | 0 | 1.49; 2.14 | 28 | 28 | 89.2% |
| | Shared, `--unknown-uplinks` | 221 | 1.88; never | 259 | 90 | 53.6% |
| `even`, 2 | Own | 0 of 5,000 | 1.53; 1.92 | 0 of 731 | 4 of 119 | 98.7% |
| | Shared | 0 | 1.71; 3.42 | 75 | 74 | 71.7% |
| | Shared, without `--ideal` | 0 | 2.07; 7.31 | 108 | 72 | 70.2% |
| `even`, 3 | Own | 0 of 4,975 | 1.51; 1.83 | 0 of 764 | 6 of 111 | 98.1% |
| | Shared | 201 | 1.73; never | 142 | 52 | 73.6% |
| | Shared, without `--ideal` | 149 | 2.05; never | 181 | 64 | 67.5% |
| `busy`, 1 | Own | 0 of 22,355 | 1.69; 2.19 | 93 of 3,456 | 56 of 529 | 94.8% |
| | Shared | 0 | 1.82; 5.50 | 540 | 266 | 74.0% |
| `lottery`, 1 | Own | 160 of 18,400 | 1.80; 14.93 | | | 99.1% |
| | Shared | 1,069 | 1.89; never | | | 94.2% |

*Never* is a percentile that falls on a failed page. In the lottery, 11 of the 40 sites had a slowest 1% of over 7 s, both ways. With own uplinks it was never for 7 of them, and with shared ones for all 11.
The others took 2.0 to 3.3 s. Its bodies all differed.

**Ideal links flatter pages on a shared uplink.** They take turns, so a page passes other links' downloads. Real tunnels fill the one queue and compete in it. Bytes delivered agree far better than waits do.
So a target for pages with shared uplinks must be shown without `--ideal`, which took twelve minutes of processor time for `even`.

**The default of an unknown uplink is costly.** It lost 11 points of the bytes with own uplinks, and 23 with shared ones. Routes and doors then go by no rate at all. The lab still tells routers their rates unless asked not to, because every recorded figure and every seeded check rests on that.
Each report now says so. Whatever is built on a router's rate must also be measured with `--unknown-uplinks`.

### Ailing routers

    wick-lab generate mesh.json.gz --routers 600 --seed 1 --churn 0 --observers 0 --duration 60s --deadline 30s
    wick-lab sim mesh.json.gz --sleepers 30 --ailing 1 [--ailment stop]

All pages are asked for at least 30 s after the six routers began to ail, and none needs one of them.

| The six routers | Uplinks | Pages failed, of 2,309 | Median; 99%, s | Bytes delivered |
| --- | --- | --- | --- | --- |
| Stop | Own | 0 | 1.47; 2.13 | 98.0% |
| Stutter or narrow | Own | 0 | 1.48; 9.40 | 93.5% |
| Stop | Shared | 0 | 1.83; 4.70 | 80.0% |
| Stutter or narrow | Shared | 2 | 1.84; 9.78 | 78.4% |

### Day and night

    wick-lab sim mesh.json.gz --ideal --nights 67 [--clock 12h] [--stay-dark]

| Time | Pages with a path, of 2,989 | Those that failed | 99% of them: own; shared uplinks | No reader; no holder; no path |
| --- | --- | --- | --- | --- |
| Noon | 2,791 | 0 | 1.81; 2.03 s | 147; 51; 0 |
| 03:00 | 67 | 0 | 3.92; 3.95 s | 2,000; 611; 311 |
| 03:00, dark as 0.6.0 is by default | 67 | **67** | Never | The same |

At night, a reader and a holder who were both awake had a path for 67 pages of 378. Scoring alone would have called the second row flawless, which is why reports now have `reach`.
So few pages give no slowest 1%: add `--load` to measure a night's waits.

## Does the simulator agree with real routers?

One holder whose four links have 4 Mbit/s each is asked for four times that. With a shared uplink, real routers deliver 0.89 times its rate, simulated tunnels 0.89 and ideal links 0.91. Without, they deliver 3.17, 3.07 and 3.08 times.

    wick-lab generate small.json.gz --demand even --routers 40 --load 3 --deadline 30s --seed 1

| Median; 99% of pages, s | Own | Shared |
| --- | --- | --- |
| Real routers, one run | 0.76; 1.03 | 0.95; 1.74 |
| Simulated tunnels, seeds 1 to 3 | 0.73 to 0.76; 1.01 to 1.11 | 0.90 to 0.95; 1.88 to 2.75 |
| Ideal links, seeds 1 to 3 | 0.71 to 0.74; 0.99 to 1.08 | **0.76 to 0.79; 1.04 to 1.16** |

With the real runs' draws, `wick-lab compare` put the simulated median 1.5% and 6.1% below the real one.

    wick-lab generate small.json.gz --routers 24 --seed 1 --churn 0 --observers 0 --duration 70s --deadline 30s --load 2
    wick-lab run small.json.gz --out out --shared-uplinks --ailing 10 --ailment AILMENT

| Of 147 pages after the first 30 s: failed; 99% | Real routers, one run | Simulated tunnels, seeds 1 to 3 |
| --- | --- | --- |
| `stop` | 0; 1.5 s | 0, 0, 0; 1.8, 1.6, 2.0 s |
| `stutter` | 0; 18.6 s | 0, 5, 0; 10.9 s, never, 19.5 s |
| `narrow` | 12; never | 2, 59, 24; never |

The real runs had two cores of a busy machine, which counted as saturated for `stop` and `narrow`. In `narrow` the shaper was once 0.87 s late, and after the last fetch had begun, links were given up 16 times with no fault.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where a shared uplink is set | In the workload, which a flag changes. Every command that reads a run then knows of it, and machines that disagree are found out | An option of each player, which `compare` would have had to be told of |
| Its model | One queue of 100 ms before the links' own, in the one type that both players use | The prototype's turns, which charged the uplink at a slower link's rate, and had nothing for real tunnels |
| A load's tail | A field of the load. Its fetches have the same deadline, and are not scored | The prototype's second load with a deadline of 15 s, which sheds the very backlog that it is meant to keep |
| The lottery | One load over 40 sites, and a table of sites in the report. A site's pages then come at random | Forty loads, each evenly paced |
| Scoring an ailing router | As a dead one, so that `--ailment stop` scores the same pages. It is no lone failure, since no promise covers it | Scoring its own pages, which no route can help |
| A stutter on ideal links | Refused. Its cost comes from the tunnels' patience | Treating it as a death, which is the answer that we hope to earn |
| A week's history | Computed from the sleepers' hours, islands included, and written into the stored state. A test lives an hour on from it, and finds what is written for an hour later | Living the week |
| Naming settings | Every flag that was given, but for a short list that changes nothing | A list of those to name, which would miss the next one |

**Wrong at first.** A paused simulated router took its waiting datagrams for fresh, where a real one sees the kernel's stamps and tells its friends. That is what earns a stutterer patience, so it was mended before any ailing router was measured.
The report's explanations assumed that a guest leaves an ailing guard as it leaves a dead one, and so blamed a retry. A planted stutter showed that.

We planted 26 faults in the new code, one at a time, and the new tests failed on each.

## Where the lab still flatters

- Downlinks are not shared, and nothing else in the home uses the line. Its queue is 100 ms, where many modems hold seconds.
- A night begins with all sleepers leaving at once, 30 s before the load. Guards and entries are drawn just before that, and have no history.
- All of the week's days were alike, and no router that is always on was ever off.
- Sleep stops no steady clock; see [the earlier entry](true-lab.md#sleepers).
