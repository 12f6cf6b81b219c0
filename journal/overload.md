# An overload that fed itself

**Partly gone:** the rules for beacons.

## Problem

The first run of `lanternwick-split` with 9,000 real processes (fe2df98, 98 machines of 8 cores) broke promise 2. The split saturated the machines, as expected.
But they stayed saturated for 290 s, until the load ended, although the split healed after 100. Three in five scored pages failed. 60 s after the heal, 4,016 of 2.5 million
pairs of a router and a block still had the wrong claim. [Its summary](reports/run-split-0.1.0.txt) is kept.

The simulator had passed this workload, because it gives computing no time. The audit had seen the same thing on one starved machine, and we had blamed the machine.

Every fixed timeout answered slowness with more work:

| What we saw | Cause | Remedy |
| --- | --- | --- |
| The wire carried up to 76 bytes for each one delivered; 25 is usual | Some 26,000 readers waited for owners across the split, each racing three hellos every 3 s. Holders answered every copy | [A budget for retries](crowds.md) |
| One router's disk held 11,166 new beacons; the split called for about 1,700 | Self-tests that took over 5 s counted as lost, so owners replaced heralds | Below |
| Legs were dropped and guards changed | A late echo counted as a swallowed one | [Proof by order, not by time](slow-legs.md) |
| 5% of routers flapping cost 30 million updates a second | Demerits halved every 30 s, even between the flaps of one link, so it drew its routes back | A link is forgiven only after a quiet period |
| New claims were the last to arrive after the heal | They queued behind all beacons and better metrics | Up to 128 go first |
| Tunnels' rates fell from 80 Mbit/s to about 1, and stayed there | A wait for the processor looked like a queue | Below |

With these, the next run showed one more cause, which the others had hidden: [dead routes](dead-routes.md).

## Beacons

We thought that [the first beacon storm](beacon-storm.md) had settled this: above 50 records a second, owners run no tests. The traffic instead
came to about 50 beacons a second, in bursts. All owners saw the calm together, tested together and signed together. And 50 a second is no calm: each beacon
is checked and stored 9,000 times, which we put at 4 processor-seconds.

Now each new beacon asks for a quarter of a second of calm, up to two minutes, so a burst pays for itself whatever its size. A burst of repairs does the same.
The tests also stopped misjudging: an answer that comes late voids the verdict, and the next test waits twice as long as that answer took.

The price is that anyone who floods beacons or flaps routes delays the replacement of a herald that drops traffic, and needs only 4 beacons a second for it.

## Tunnels

| Option | Result |
| --- | --- |
| The kernel's time of arrival, in place of the time of reading | No gain in the audit's starved mesh. The sender waits for a processor too |
| A floor of 20 Mbit/s | Two to three times the goodput, but round trips of 0.5 s and tunnels that flapped. It would also flood a slow line |
| **Discount twice the lateness of the router's own timers** | Below. No gain in the audit's mesh at 1.4 times its capacity |

    wick-lab generate w.json --routers 200 --seed 8101 --duration 45s --deadline 20s --churn 5 --load 1.5 --observers 0
    taskset -c CORES wick-lab run w.json --out out --warmup 25s --observe 0

Three runs each, in turn, of b52942b and of that with the discount, on an otherwise idle machine:

| Cores | Slowest 1% of 1,066 pages before, s | After |
| --- | --- | --- |
| 16 | 2.1, 2.2, 1.6 | 1.9, 0.9, 1.6 |
| 6 | 4.1, 2.2, 1.7 | 1.9, 2.1, 2.3 |
| 4 | 2.9, 5.6, 4.9 | 2.4, 3.5, 2.3 |
| 3 | 1,040, 756 and 714 failed | 686, 881 and 556 failed |
| 2 | All but one failed | All failed |

It helps near the limit. Well past it nothing that we tried helps, and the fall is steep: a quarter less processor than the load needs loses most pages. There
the lab's links starve along with the routers.

## Not kept

Skipping the route decision for updates from friends that are further away saved 7% of the time spent receiving, within the noise of one run. Tokens are 28% of routing's time.

## Result

With the remedy for dead routes as well, the split [recovered within 20 s](full-size-0.1.md#a-split), and 43 pages failed in place of 95,470. That run had 118
machines, and the first 98. The run between them, also on 118, shows that the extra machines alone were not enough.

`lanternwick-steady` hardly changed: its slowest 1% went from 1.64 to 1.62 s, and its slowest 0.1% from 3.5 to 4.0 s, one run each.

## One late router

30 s after the heal, one router still held the old claim on 7 of the 130 blocks that were news to it. It had not flapped, and its six friends all had the new claims. Its links
carry 10 Mbit/s, and its machine was among the slowest and still 90% busy. All 7 were rivals. None was a new block, which "up to 128 go first" had covered.

So we gave the routing tests a processor, with the cost of an update taken from that run. 12 routers had 25,000 blocks and a 13th of a core each, and one had a 40th. A trace of that one showed
the names of the rivals arriving within seconds. It asked for their records, and those waited at its friends behind 60,000 urgent updates and the names of all new beacons.

| Rule | Seconds until every router has all claims, in three meshes |
| --- | --- |
| 0.1.1 | 25, 28, 32 |
| The receiver pulls and verifies claims first | 25, 27, 33 |
| **The sender also puts them first, with their records** | 1.8, 3.0, 6.8 |

The rest between checks of new blocks is not the cause: with 300 starved routers, the last had all claims after 27.5 s with it and 28.8 s without.

Claims cost nothing to make, so their precedence is rationed: without that, a flood of them held up beacons. The first ration, one a second, would not have refilled between a cold start and the heal.
The real run kept no queue lengths, so the cause is shown only in this model.

This rule and [the sooner doubt](dead-routes.md#hops-of-up-to-2-s) together changed little else. A simulated split of 600 routers took 12.52 million updates, and 12.51 before. These are three runs each of 60 real routers on 3 cores
of a busy machine. Their start took 2 s longer, perhaps since more records come twice.

    wick-lab generate w.json --split --routers 60 --blocks-each 40 --duration 90s --deadline 20s --observers 0

| Figure | Before | After |
| --- | --- | --- |
| Updates, millions | 1.64, 1.61, 1.66 | 1.78, 1.59, 1.56 |
| Slowest 1% of 333 pages, s; none failed | 5.3, 5.9, 6.7 | 8.0, 5.3, 6.9 |
| Cold start, s | 22.6, 19.6, 21.8 | 24.6, 21.4, 23.6 |

## The cold start

The cold start of 9,000 routers went from 97 s to between 127 and 138 s, and we suspected the rest between checks of new blocks. We found no sign that it is to blame:

| Real processes | With the rest | Without |
| --- | --- | --- |
| 20 routers and 3,400 blocks on 2 cores | 21.3, 21.9, 20.0 s | 22.5, 22.0, 20.3 s |
| 750 routers on 9 machines | 95 s | 95 s |

    wick-lab generate w.json --routers 20 --blocks-each 170 --duration 3s --deadline 2s --churn 0 --load 0.1 --observers 0
    taskset -c CORES wick-lab run w.json --out out --observe 0

The figure is that of the slowest machine, and the 97 s came from another set of machines. In the four slow starts the median machine was done after 83 to 87 s. In the three that we compared, the
ten slowest machines went on to spend 37 or 38 µs of router time on a packet, and the ten quickest 22 to 24. That is about the ratio of their starts, 115 to 64 s. No full-size run has been made both ways on the same
machines, so the rest is not cleared entirely. It stays as it is.

## The split again

The whole split was played once more with real processes, after new claims were made to go first. The second run had a tenth more machines, and several other changes.

| | c597d33, 118 machines | 27c6345, 130 machines |
| --- | --- | --- |
| Pairs that differ 30 s after the heal | 7 | 0 |
| Last request at a losing rival | 2.4 s | 0.3 s |
| Failed pages, of 160,288 | 43 | 156 |
| Slowest 1% | 35 s | 39 s |
| Longest until a claim was saved | 11.5 s | 21.6 s |

The first two are what the change was for. The last three are worse, and one run of each cannot say whether that is the code or the draw. Nearly all the failed pages were
of the most fetched blocks, and in the steady workload too, more of those had drawn guards behind narrow links, or so we suppose: 9% of 1 MiB fetches failed, against 6%.

The simulator can hold the seed still, so `lanternwick-steady` was played there with both releases. Its sample of 270 blocks is mostly the ten most fetched.

| Seed | 0.1.1: 1 MiB failed | Longest silence | Slowest 1% of pages | 27c6345: 1 MiB failed | Longest silence | Slowest 1% of pages |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 822 | 23.8 s | 9.6 s | 819 | 25.7 s | 12.0 s |
| 2 | 1,058 | 15.3 s | 2.9 s | 1,050 | 17.5 s | 2.9 s |
| 3 | 1,084 | 17.2 s | 6.2 s | 1,068 | 14.7 s | 15.8 s |

So failed downloads and long silences follow the seed, and not the code. The slowest pages of those few blocks were worse with two seeds of three, and we have not found out why.
