# Lanternwick in the simulator

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

Each is one run, with 9,000 routers, 25,000 blocks and a [warm start](../simulator.md#cold-and-warm-starts). Computing takes no time. The links below give the commands and the commits. The ring and the spikes were played with 0.3.0, and the big owner with 1,800 of the blocks.
The four runs had real tunnels and all sizes of document. None of them misdelivered anything, lost a claim, ended in disagreement or formed a loop.
The runs sent each request with its hello, so a page on a new connection now takes [one round trip more](../../journal/requests-wait.md).

Their waits stand beside those of real routers, under [the main job](main-job.md#results) and [harder failures](failures.md). This page has what only the simulator shows.

| | [Steady](reports/sim-steady.txt) | [With spikes](reports/sim-spikes.txt) | [The ring](reports/sim-islands.txt) | [The big owner](reports/sim-big-owner.txt) |
| --- | --- | --- | --- | --- |
| Seconds played | 140 | 140 | 110 | 180 |
| Longest until all routes are back after a lone failure | 2.0 s | 2.2 s | 4.8 s | 2.0 s |
| Most that one router had queued | 13 MiB | 13 MiB | 5 MiB | 7 MiB |
| Most flows at one router | 17,000 | 17,000 | 221,000 | 8,600 |

A simulated second takes about a processor-minute. Flows cost the simulator's routers no time, so it cannot show a router that falls behind.

[The split](reports/sim-split.txt), with 0.3.0 and pages alone on ideal links, did not finish and has no report. By 130 s, ten simulated seconds took over four minutes, and the heap had grown from 6 to 14 GiB.

## Delay that comes in spikes

In this run, a tenth of the links [hold their packets](../../docs/lab.md) for 20 to 300 ms, twice a second. The target is a slowest 1% of pages within 1.25 times that of the steady run.
It was 1.38 s, or 1.12 times 0.3.0's. The median was 0.96 s, no page failed, and no leg was condemned. One block was out for 7.2 s after a lone death, for a cause that has not been traced.

[A mesh of 30,000 routers](../../docs/performance.md) has a page of its own.
