# Crowds

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

## More readers than one path carries

A site's visitors all come by one [leg](../../docs/architecture.md), which is as wide as the narrowest router on it. In `crowd-300` a crowd asks one site for 27 Mbit/s of pages, and one of its two holders dies.
The target is a slowest 1% of 3.5 s with no page failed, and **default settings miss it**. These are five seeds in the simulator, at commit a95b014. The rows for `--all-guards` are of 0.3.0.
The runs sent each request with its hello, so a page on a new connection now takes [one round trip more](../../journal/requests-wait.md).

    wick-lab sim workloads/crowd-300.json.gz --out out --observe=false --warmup 30s --until 170s --seed N

| Setting | Figure | Seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| Default | Pages failed, of 8,359 | 1,447 | 225 | 0 | 0 | 4 |
| | Slowest 1% | Never | Never | 3.6 s | 4.8 s | 47 s |
| `--all-guards` | Pages failed | 0 | 0 | 0 | 0 | 0 |
| | Slowest 1% | 3.5 s | 26 s | 3.4 s | 4.4 s | 23 s |

One run with real routers (`wick-lab run`, the same `--until`, at 4c16b84) failed 1,537 pages, on a leg of 10 Mbit/s.

Where pages fail, the leg that is left is too narrow for them. The site stays up for as many as fit, and `wick doctor` suggests another holder. The rest wait for up to a minute, which the lab counts as a breach of promise 3.
`--all-guards` shares a site's visitors among up to three guards. Observers then [name its owner more often](../../docs/threat-model.md), as they would with [any wider choice of guard that we know](../../journal/crowded-sites.md#another-search-for-a-wider-leg). So another holder is the safer cure.

## A flood of connections

[sessions.md](../../docs/protocol/sessions.md#a-crowded-holder) has the limits.

    go test ./e2e -run '^$' -bench Crowd -benchtime 1x

Six real routers run on loopback. One opens 8,192 connections, 600 a second, and keeps them without reading. Meanwhile another fetches 55 pages of 50 KiB
from the same block, with 30 s for each. Memory is the holder's peak, with its program and what it relays of the flood. The rows have three, two and one run, on
32 virtual AMD EPYC cores with a load of 30 to 40.

| The flood | MiB | Descriptors | Pages failed | Median, s | Worst, s |
| --- | --- | --- | --- | --- | --- |
| Stalls downloads from a folder | 204 to 212 | 793 to 862 | 0 | 0.4 to 2.4 | 0.9 to 5.1 |
| Stalls downloads from a program | 195 | 498 to 514 | 0 | 0.3 | 1.7 to 2.6 |
| Sends nothing to a program | 97 | 1,859 | 0 | 0.2 | 0.3 |

Pages that share the flood's entry queue behind it, and some may fail.

The kernel's memory is not counted. With Linux's defaults, each stalled download leaves 1 to 2 MiB in the send buffers of a program on the same machine. The program
can limit those, as nginx does with `listen ... sndbuf=64k`.
