# Harder failures, at full size

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

These workloads have 9,000 routers, and were played by [the main job's method](main-job.md#method). Each report has its command. In no run was anything misdelivered, lost or disagreed on. A real run cannot see loops.

**None has been played at full size with this release.** The ring met its targets with real routers of 0.3.1. The other two were last played so with 0.3.0, when both missed theirs, and the big owner broke promise 3.
The causes that were found have been removed, and what that gains has been measured only in smaller or simulated runs. In those of 0.4.0, [the split failed no page](../../journal/bugs/split-fails-pages.md), and [the big owner still failed many](../../journal/bugs/big-owner-returns-to-a-backlog.md). Misses are in bold.
The runs sent each request with its hello, so a page on a new connection now takes [one round trip more](../../journal/requests-wait.md).

## The ring of islands

A cut at 55 s sends all traffic between islands the long way round, through a few *gates*: the routers at the ends of the bridges. This is [one run](reports/run-islands.txt) of the first 110 s of `islands-9000`,
at commit 628fed3, on 60 machines of 8 cores. Of those, 16 were saturated. [The simulator's run](simulation.md) is of an earlier commit.

| Figure | Target | Real routers | Simulator |
| --- | --- | --- | --- |
| Pages that failed | 0 | 0 of 43,371 | 0 |
| Pages, median | | 1.8 s | 1.7 s |
| Pages, slowest 1% | 6 s | 4.8 s | 4.1 s |
| Downloads that failed | | 2 of 7,119 | 4 |
| A fetch's longest silence after the second cut | 30 s, by promise 3 | 17.8 s | 12.5 s |
| Routing updates | | 25 million | 24 million |

Near 99%, a page's way has 68 hops, which take 2.8 s. Late and stalled machines add 1.2 s. A gate that is short of processor time [sheds downloads first](../../journal/starved-routers.md).

## The big owner

In `lanternwick-big-owner` a router with 300 blocks is dead from 20 to 110 s, and again for 5 s at 210 s. Readers go on asking it for 30 pages a second, and each waits a minute.
[The simulator](reports/sim-big-owner.txt) played the first 180 s at commit 9b9967c, with that owner's blocks and 1,500 others. So its links were far emptier, and computing took no time.

| Figure | Target | Simulator | [0.3.0, real routers](reports/run-big-owner.txt) |
| --- | --- | --- | --- |
| The owner's pages that failed | 0 | 0 of 2,237 | **653 of 2,073** |
| Their median | 2 s | **2.4 s** | **31.6 s** |
| Other pages that failed | 0 | 0 of 7,277 | 0 of 178,418 |
| A fetch's longest silence after the first death | 30 s | 3.3 s | **32.2 s** |

In 0.3.0 each retry reached the dead owner's guard by every herald, and other sites' pages that crossed the guard stalled. [Retries now cost far less](../../journal/dead-owners.md): no router has over 8,700 flows, where one had 116,000 in the simulator.

The median misses because about 1,400 readers are waiting when the owner returns, and share its leg with the new ones. That leg had 25 Mbit/s in the simulator. In the real run it had 10, and the owner's pages alone need 12.
On such a leg [some pages still fail](crowds.md).

## The split

In `lanternwick-split`, 5% of routers flap, and the mesh is in two from 60 to 160 s. [The run of 0.3.0](reports/run-split.txt) had 92 machines, of which 74 were saturated.
The other columns are one run each of a copy with 600 real routers and 40% of the load for each, on 8 saturated cores, for the first 90 s. 0.3.1 is commit 19eb52d there.

| Figure | Target | 0.3.0, full size | 0.3.0, 600 routers | 0.3.1, 600 routers |
| --- | --- | --- | --- | --- |
| Pages, slowest 1% | 4 s | **10.7 s** | **7.9 s** | **6.1 s** |
| Longest until a claim is saved | | 18.8 s | 10.1 s | 3.1 s |
| Routing updates after the split | | 364 million | 3.3 million | 2.3 million |

At full size, 3 of 165,140 pages failed. Retries for sites on the other side made most of the load, and routes were repaired onto the lines of flapping routers.
Readers now back off, and routes [leave such lines at once](../../journal/the-split.md). In the small copy, readers tested their entries less often, but their retries rose from 3,601 to 4,760.
