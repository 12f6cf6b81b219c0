# What one router process costs

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

These figures are for real processes on Linux, on virtual machines with AMD EPYC cores. Bold ones miss their aim.

## In a full-size mesh

Each is from one run with 9,000 routers. [The main job](main-job.md#method) gives the method. `lanternwick-steady` was last run with 0.3.0, so today's figures for it are estimates: they scale that run by the ratios
[on one machine](#on-one-machine), and its packets by a simulation.

| Figure | Aim | Now | 0.3.0 |
| --- | --- | --- | --- |
| `lanternwick-steady`: routers' processor time for each delivered GB | 425 s | **About 515 s** | 613 s |
| The same: link packets for each 1,400 delivered bytes, over the 20 links that those cross | 1.25 times | **About 1.28 times** | 1.29 times |
| The same: the lab's own cores | 60 | **About 65** | 71 |
| The same: private memory of the largest router | 128 MiB | Not run | 73 MiB |
| The first 110 s of `islands-9000`: routers' processor time for each packet | | 22.6 µs | 30.0 µs |
| The same: the lab's own cores | | 60 | 67 |
| The same: private memory of the largest router | 128 MiB | 103 MiB | 204 MiB |
| `lanternwick-big-owner`: private memory of the largest router | 128 MiB | Not run | 374 MiB |

Most of the time goes to waking up, and to running with cold caches afterwards. A router wakes about once for every three or four packets. Packets travel in
[trains](../../docs/protocol/tunnel.md) to keep that down, which costs a page about 13 ms.

## On one machine

Each is from three runs on 32 cores, side by side with 0.3.0. The idle figures are of 0.3.0 itself.

    go test ./e2e -run '^$' -bench 'Idle|Overload|BigOwner' -benchtime 1x -overload-rates 300,400,1400
    wick-lab generate w.json --routers 140 --seed 701 --load 1.5 --duration 35s --deadline 10s --churn 0 --observers 0   # also 702 and 703
    wick-lab run w.json --out out --observe 0 --settle 18s

| Case | Aim | Result | 0.3.0 |
| --- | --- | --- | --- |
| Idle, with 8 friends and a directory of 25,000 blocks: memory | 10 MiB | | **11.3 to 13.6 MiB** |
| The same: share of a core | | | 0.12 to 0.13% |
| The same: UDP payload sent on each link | | | 125 to 136 B/s |
| 140 routers: their processor time | 0.69 of 0.3.0's | **0.83 to 0.85** | |
| The same: the lab's | 0.85 of 0.3.0's | **0.91 to 0.94** | |
| 30 routers on one core, offered 400 pages a second: those finished | 400 | **258 to 278** | 233 to 245 |
| The same, offered 1,400 a second | 80% of that, and no tunnel lost | **229, 200 and 97**, with **0, 2 and 18** tunnels lost | 183, 82 and 75, with 2, 27 and 10 lost |
| An owner of 10,000 blocks loses its busiest friend: the slowest of 1,000 pings | 6 s | 1.1 to 1.5 s | 1.0 to 17 s |
| The same: private memory of the owner | 128 MiB | 88 to 93 MiB | 64 to 107 MiB |
| The same: of the largest other router, which is a guard | 128 MiB | 116 to 118 MiB | 111 to 116 MiB |

At 1,400 pages a second, half of the failures come within a second. At 400, most failures are timeouts.

## The least that it could cost

`bench/bare` runs forwarders with no protocol, which only open each packet and seal it again.

    go run ./bench/bare -routers 140 -rate 250 -train 3

| µs for each packet | Bare | wick, 140 routers |
| --- | --- | --- |
| Routers | 26 to 27 | 34 to 37 |
| The lab, or the hub that stands in for it | 18 to 20 | 21 to 24 |

So the aims need fewer wake-ups, and those would make pages or downloads wait. [The journal](../../journal/cold-routers.md) has the designs that were tried.

## Limits

- [The limits on flows and queues](../../docs/protocol/routing.md) keep a flood that passes through a router to about 90 MiB, and up to 25 MiB of garbage. A flow that ends at a door takes up to 3 KB more,
  which only the door's own limits bound.
- On Linux, a router whose timers run 8 ms late changes its scheduling policy to `SCHED_BATCH`, until they have been on time for 10 s. It then waits for its turn on the processor, and finds more packets each time.
  A router that was started under a policy other than the default keeps it.
- Only Linux can leave packets unread without waking. On other systems each packet wakes the router.
