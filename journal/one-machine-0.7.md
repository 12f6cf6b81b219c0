# 0.7.0's targets, with real routers on one machine

**Question.** Several targets had been met only in the simulator, or before slot keys and tolls became the default. Here real routers play them on a virtual machine with 32 AMD EPYC cores, in a network that has only loopback.
Nothing was tuned, no run warmed the machine up, and every run is below. None misdelivered a request, gave a wrong byte, lost a claim or broke a promise that the lab checks. **Bold figures miss their target.**

## Sleepers and ailing routers

The target is 99% of pages in 2.5 s, with none failing. The load begins 30 s after the ailments do, and a fetch fails after 15 s.

    wick-lab generate w.json --routers 600 --seed SEED --churn 0 --observers 0 --duration 35s --deadline 15s --sleepers 30 --ailing 1
    wick-lab run w.json --out out --seed SEED --settle 25s --unknown-uplinks

The second group leaves out the last flag, and settles for 10 s. The third adds events that kill 45 more routers at once, 10 s into the load. Its only target is that no link is given up without a fault, and none was in any of the nine runs.

| Group | Seed | Pages failed | Median; 99%, in ms | Routers' cores |
| --- | --- | --- | --- | --- |
| Defaults, 62d2b63f | 864211 | 0 of 1,303 | 962; 1,914 | 5.2 |
| | 864212 | 0 of 1,290 | 994; 1,788 | 5.1 |
| | 864213 | 0 of 976 | 931; 2,068 | 4.9 |
| `uplink_mbit` set, 739bab45 | 864201 | **2** of 1,291 | 938; 1,469 | 6.5 |
| | 864202 | 0 of 1,347 | 944; 1,302 | 6.1 |
| | 864203 | 0 of 1,253 | 965; 1,416 | 6.3 |
| The same, and 45 leave | 864201 | 3 of 1,012 | 978; 4,131 | 7.0 |
| | 864202 | 0 of 1,154 | 938; 3,874 | 6.7 |
| | 864203 | 0 of 1,086 | 1,013; 4,303 | 7.0 |

With seed 864213, 173 of 1,328 requests took a second trip, against at most 11 in the others. That was not traced.

**The failures of seed 864201 recur in the simulator,** where three pages fail: `wick-lab sim w.json --observe=false --warmup 25s`. All three are one reader's, whose entry is on a narrowed router.
We first guessed that one of that router's tunnels had escaped its verdict. But a trace showed all 24 gauges that saw slow pairs convict their lines within 17 s.
A second trace found 56 guards and entries with a handicapped route, of which two were kept. Neither had a sibling that could serve: three of their four siblings had no route.
So [the rule](ailing-routers.md#what-to-do-with-such-a-router) seems to keep an ailing entry while the reader's others are asleep. We did not match those two to that reader, and mended nothing. It is [an open bug](bugs/last-entry-is-kept-while-it-ails.md).

## A cold site with a crowd

One site on a line of 10 Mbit/s is asked for 50 documents of 50 KiB, by Zipf's law. The load rises to 100 a second in 20 s, and stays there for 20 more. The target is 99% in 3 s, with none failing.
The mesh is that of `generate --routers 600 --churn 0 --seed SEED`, and the build is 739bab45. The seeds had also been proposed for simulations, so they are not fresh.

    wick-lab run cold.json.gz --out out --observe 0 --shared-uplinks --unknown-uplinks --advised --seed SEED --settle 60s

| Seed | Pages failed | Median; 99%, in ms |
| --- | --- | --- |
| 311 | 0 of 3,007 | 950; 1,576 |
| 312 | 0 of 2,987 | 844; 1,570 |
| 313 | 0 of 2,990 | 1,190; 1,907 |

## Busy sites in a split

In `hot-split-1` and `hot-split-2`, four sites are asked for 56 pages a second in all, while 240 of 600 routers are cut off from 5 to 50 s. The target is 99% in 5 s. No page failed, of about 3,800 in each run. `uplink_mbit` was set.

    wick-lab run WORKLOAD --out out --observe 0 --advised --documents 50 --settle 60s --seed SEED

| Workload | Build | Seed | Median; 99%, in ms | Links given up with no fault |
| --- | --- | --- | --- | --- |
| 1 | 739bab45 | 863301 | 767; 3,385 | 23 |
| | 515fed4b | 863312 | 800; 2,854 | 9 |
| 1, without `--documents` | 739bab45 | 863303 | 1,298; **14,812** | 13 |
| 2 | 739bab45 | 863302 | 803; **6,748** | 12 |
| | 515fed4b | 863311 | 885; **7,815** | 8 |
| | 515fed4b | 863313 | 844; **9,655** | 18 |
| | 13d7e39d, saturated: the host took 13% | 863311 | 864; **14,009** | 185 |
| | 13d7e39d | 863313 | 829; **6,739** | 1 |

The second workload misses in every run. One of its sites has a slowest 1% of 10 to 15 s, and in the four unsaturated runs the lab charges most slow pages to the cut itself. That was not traced.
The links that count as given up with no fault all fell in the 10 s after the heal.

## An even load on shared uplinks

The targets are 99% of pages in 1.4 s, no failed download of 1 MiB, and under 3% of those of 5 MiB. They are for 2,000 routers. These 1,100 kept the machine 80% busy, so the waits partly describe the lab.

    wick-lab generate even.json.gz --demand even --routers 1100 --seed SEED
    wick-lab run even.json.gz --out out --observe 0 --shared-uplinks --unknown-uplinks --tolled --census 500 --seed SEED --settle 25s

| Mesh | Seed | Pages failed, of about 2,700 | Median; 99%, in ms | Downloads failed: 1 MiB; 5 MiB | Bytes delivered |
| --- | --- | --- | --- | --- | --- |
| With tolls, 515fed4b | 863401 | 0 | 1,095; **3,303** | **9** of 433; **6** of 66 | 96% |
| Saturated | 863402 | 0 | 1,093; **2,982** | **18** of 414; **15** of 56 | 89% |
| Saturated: the host took 15% | 863403 | 0 | 1,150; **2,170** | 0 of 445; **12** of 61 | 93% |
| Without `--tolled`, 62d2b63f | 863401 | 27 | 1,352; **59,958** | **60; 37** | 73% |
| | 863402 | 0 | 1,292; **3,654** | **40; 33** | 75% |
| | 863403 | 0 | 1,349; **5,053** | **86; 45** | 65% |

The targets are missed, but a settled mesh does far better than a new one on every seed. `--tolled` also stores each router's measured uplink, so that gain is not the tolls' alone.

## Beside 0.6.0 and the first working version

5b4c9a6, 0.6.0 (51a7cbd3) and 0.7.0 (2ab8cec3) played each of three fresh seeds in that order, with the same meshes and fetches. The targets are 0.6 of 0.6.0's median, 0.65 of its slowest 1% and 1.2 times its processor time.

    wick-lab generate w.json --routers 600 --seed SEED --churn 5 --observers 0 --duration 60s --deadline 30s
    wick-lab run w.json --out out --seed SEED --settle 25s --unknown-uplinks

That is the workload of `wick-lab bench --routers 600 --seed SEED --settle 25s`, which the older builds played. 0.6.0 had its own lab. 5b4c9a6 had that of 0.1.2 (70a1e4c), which makes public blocks and releases packets 0.5 ms later, with `--warmup 60s`.
**No router had `uplink_mbit` set.** The older labs have no flag for that, so one line of their `lab/run/disk_linux.go` was changed to pass `--uplink 0`. A trial with 40 routers came first. The routers were unchanged.

| Seed | Build | Pages failed | Median; 99%, in ms | Routers' cores | Downloads failed: 1 MiB; 5 MiB | Ratios to 0.6.0: median; 99%; cores |
| --- | --- | --- | --- | --- | --- | --- |
| 907101 | 5b4c9a6 | 380 of 2,802 | 1,551; over 30,000 | 8.00 | 85 of 464; 26 of 65 | |
| | 0.6.0 | 0 | 1,545; 3,343 | 5.54 | 41; 22 | |
| | 0.7.0 | 0 | 866; 1,930 | 6.22 | 38; 6 | 0.56; 0.58; 1.12 |
| 907102 | 5b4c9a6 | 0 of 2,805 | 1,440; 3,325 | 7.43 | 0 of 450; 16 of 55 | |
| | 0.6.0 | 0 | 1,549; 3,542 | 5.20 | 50; 22 | |
| | 0.7.0 | 0 | 830; 1,886 | 6.05 | 0; 0 | 0.54; 0.53; 1.16 |
| 907103 | 5b4c9a6 | 308 of 2,874 | 1,537; over 30,000 | 7.23 | 120 of 442; 28 of 66 | |
| | 0.6.0 | 0 | 1,528; 2,799 | 5.19 | 40; 23 | |
| | 0.7.0 | 0 | 854; 1,788 | 7.01 | 28; 19 | 0.56; 0.64; **1.35** |

The waits meet both targets on every seed. **Processor time misses on one, and is 1.21 times over all three.** In that run the lab's own cost for a packet was a fifth higher too, so the machine may have been slower. No run was saturated, and the host took at most 0.2% from the two newer builds.
In 0.7.0, **0.9**, **0.7** and 0.3% of requests took a second trip, against a target of 0.5%.

[With `uplink_mbit` set](slot-keys.md#once-tolls-and-the-sharing-of-an-uplink-were-the-default), on other seeds, the slowest 1% and processor time compared worse. So part of the gain here may be that 0.7.0 measures an uplink which 0.6.0 does not know.
These meshes were new, and had no tolls. Each link had its whole rate.
