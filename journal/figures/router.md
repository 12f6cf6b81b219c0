# One router, beside babeld and Yggdrasil

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

`bench/router` puts each router in a network namespace, joined by links with an MTU of 1,500 and no delay. It needs root, `ip`, `tc`, `nft`,
`ethtool`, `taskset` and `iperf3`. The peers are babeld 1.12.1 and Yggdrasil 0.4.7, on a virtual machine with 32 AMD EPYC cores. **Bold figures miss their aim.**

    go build -o bin/ ./cmd/wick ./bench/router
    sudo bin/router -wick bin/wick mesh wick                  # or: -blocks 5000 mesh babeld, mesh yggdrasil
    sudo bin/router -wick bin/wick -streams 3 transit wick    # or yggdrasil

## A mesh of 60 routers

These figures are of wick 0.2. All routers share 8 cores of a busy machine. Each wick router owns 417 hidden blocks, which is 150 times as many as in Lanternwick.
An outage is the longest gap in 300 streams of datagrams.

| | Aim | wick, 1 run | babeld, 2 runs | Yggdrasil, 3 runs |
| --- | --- | --- | --- | --- |
| Blocks or prefixes | 25,000 | 25,000 | 5,000 | none |
| Outage after a silent cut, s | 2 | 1.5 | 3.2 to 3.8 | 3.8 to 7.0 |
| Outage after a silent death, s | 2 | 1.2 and **2.7** | 3.2 to 4.0 | 5.8 to 14 |
| Start from empty disks, s | 30 | **79** | 13 to 15 | |
| Idle, % of a core | 0.4 | **0.58** | 0.7 | 0.11 to 0.13 |
| Idle, kB/s a link, both ways | 1 | **3.8** | 8.3 to 9.1 | 0.09 |
| Private memory, median router, MiB | 16 | **21** | 3.9 to 4.2 | 3.4 to 3.6 |
| Private memory, largest router, MiB | 16 | **115** | 5.1 to 5.3 | 4.0 to 4.8 |

babeld neither signs nor encrypts, and in a third run it never settled.

A new router that joins over a 10 Mbit/s line fetches its first page after 9.7 s, and 0.4 s after a restart. It uses 8.5 MiB.

## Transit on one core

Three streams of eight TCP connections cross two transit routers, which have one core each. Ranges are of three runs in turn, on an otherwise idle machine.
In so small a mesh, wick's transit routers may also be doors.

| | wick | wick 0.3.0 | Yggdrasil, MTU 65,535 |
| --- | --- | --- | --- |
| Relayed by the busier router, Gbit/s | **3.3 to 3.8** | 2.7 to 3.0 | 3.1 to 3.9 |
| Processor time, s for each GB relayed | 2.4 to 2.5 | 2.5 to 2.8 | 2.0 to 2.4 |
| All streams, end to end, Gbit/s | 1.8 to 2.1 | 1.5 to 1.9 | 3.0 to 3.7 |
| 500 lone messages a second, µs each | 39 to 58 | 88 to 105 | 127 to 135 |
| The same, wake-ups each | 0.5 | 1.1 to 1.2 | 3.0 |

The aim is 1.2 times Yggdrasil's rate, and wick reached 0.89, 1.06 and 1.07 of the run before it. A forwarder that only opens and seals each packet takes 1.0 s for each GB on loopback
(`go run ./bench/bare -routers 1 -rate 0 -train 44 -size 1452`). [The journal](../../journal/cold-routers.md#transit) says where the rest goes.
