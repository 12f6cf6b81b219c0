# The main job

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

A member fetches a document from a hidden site while routers fail. With 9,000 real routers every page arrived, **the slowest 1% took 1.31 s**, and the lab found no promise broken.
The rate delivered misses its target narrowly. **The real runs on this page are of release 0.3.0**. [Harder failures](failures.md) have a page of their own.

[The journal](../../journal/one-round-trip.md#at-full-size) has the runs that were made on the way to this release.

## Method

[The lab](../../docs/lab.md) plays `lanternwick-steady`: 9,000 real routers with default settings and 25,000 blocks, on emulated home lines. Readers start 878 fetches a second, each on a new connection.
Of those, 85% are *pages* of 50 KiB, and the rest are *downloads* of 1 or 5 MiB. A fetch fails if it is not complete in 60 s. Three lone failures come first.
The table's waits and rates are from the second part, with about 1.5 faults a second. There, ten routers also forge the ten most fetched blocks, and swallow traffic for their heralds.

    wick-lab run workloads/lanternwick-steady.json.gz --out out --hosts HOSTS --index N --warmup 100s --settle 15s --spares 12 --restart
    wick-lab report DIR...

It is [one run](reports/run-steady.txt) of commit 48179ff, on 92 shared virtual machines with 8 AMD EPYC cores each, whose speeds may differ twofold. Twelve more were [left out](../../docs/lab.md) before the start.
Routers start from disks that hold every block's record. The machines averaged 39% CPU, four were saturated, and 0.5% of packets were over 5 ms late. The waits include that delay.

[The simulator](simulation.md) ran 0.3.1, and played only the first 140 s, so its column covers 30 s of the second part's 190.

## Results

Misses are in bold.

| Figure | Target | Real routers | Simulator |
| --- | --- | --- | --- |
| Misdelivered, wrong bytes, lost claims, disagreements | 0 | 0 | 0 |
| Pages that failed | | 0 of 139,568 | 0 of 22,337 |
| Pages, median | 1.05 s | 0.98 s | 0.94 s |
| Pages, slowest 1% | 1.4 s | 1.31 s | 1.24 s |
| Pages, slowest 0.1% | 3 s | 2.53 s | 2.45 s |
| 1 MiB, median | | 2.29 s | 2.17 s |
| 1 MiB, failed | 3% | 2.3% | 0 |
| 5 MiB, failed | | 12.5% | 0.4% |
| Delivered, of 1.97 Gbit/s | 1.87 | **1.86** | 1.97 |
| Longest outage of a block after a lone failure | 30 s, by promise 3 | 2.5 s | 2.6 s |
| A fetch's longest silence after a lone failure, whatever its cause | 5 s | 4.9 s | 3.8 s |
| Longest until a new claim is saved | | 2.0 s | 0.7 s |
| From a restart of all routers at once, until every block has answered | | 17.8 s | 10.0 s |
| Routing updates | | 14.0 million in 360 s | 2.6 million in 140 s |

[What the routers and the lab cost](daemon.md#in-a-full-size-mesh) is on another page.

## Where the time goes

These causes come from [the report's explanation](../explanations.md), which infers each fetch's path.

- **A page's time is nearly all round trip.** At the median, 0.70 s is the distance through [an entry, a herald and a guard](../../docs/architecture.md), and 0.19 s is [padding](../../docs/protocol/hiding.md). Near 99%, the distance is 0.91 s and late machines add 0.09 s.
- **The slowest 0.1% met a failure.** That was the largest cause for 194 of those 222 pages, counting both parts. The slowest of all took 6.0 s.
- **The missing rate is downloads at a few busy sites.** Every failed download of the second part waited at a full link. The most fetched block is asked for about 60 Mbit/s, and its path crossed a line of 25. It had 362 of the 498 failed fetches of 1 MiB.
  An owner uses one guard, because [more would help to find it](../../journal/crowded-sites.md).
- **The simulator's downloads are no forecast.** Its owners drew other guards, and we infer that its busiest site had a wider path. It also ends sooner, so that its queues drain.

## On machines of one core

[One run](reports/run-steady-one-core.txt) of the same commit played the workload on 750 virtual machines of one core, with 20 more left out and `--tick 1ms`. That is 12 routers to a core. It has not been played on 1,000.

No page failed, and the lab found no promise broken. Pages took 1.08 s at the median, and **the slowest 1% took 1.89 s**, against a target of 2 s. The slowest 0.1% took 3.3 s, and a fetch's longest silence after a lone failure was 6.1 s.
Of the machines, 361 were saturated, and 2.3% of packets were over 5 ms late. The report puts 0.7 s of the wait near 99% down to late and stalled machines.

All 360 s were played, and every fetch was scored. But the run's deadline stopped 535 machines during the last comparison of claims, so the lab marks it as not played as written.
The blocks that changed hands were compared at all routers, and the others at 5,992.
