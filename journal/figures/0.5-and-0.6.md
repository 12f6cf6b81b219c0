# The figures of 0.5 and 0.6

This page was part of the manual. Unless it names another release or commit, its figures are of release 0.5.0 or its development, whose pages took one round trip.
Each is one run on shared virtual machines with AMD EPYC cores, unless stated. A *page* is 50 KiB, fetched on a new connection from a hidden site.
**Bold figures miss their target.** [The manual](../../docs/performance.md) has the current ones.

## The main job

In `lanternwick-steady`, 9,000 real routers of 0.5.0 on emulated home lines hold 25,000 blocks. Readers start 878 fetches a second,
of which 85% are pages and the rest are downloads. The waits are from the part with about 1.5 faults a second. A fetch
fails after 60 s.

    wick-lab run workloads/lanternwick-steady.json.gz --out out --hosts HOSTS --index N --seed SEED --warmup 100s --settle 15s --spares 6 --until 220s

| On the best 80 of 86 machines of 8 cores | Median | 99% | 99.9% | Failed, of 81,240 |
| --- | --- | --- | --- | --- |
| Target | 1.03 s | 1.4 s | 2.3 s | 0 |
| [Seed 1](../reports/release-steady-1.txt) | 1.00 s | 1.38 s | **2.68 s** | 0 |
| [Seed 2](../reports/release-steady-2.txt) | 1.00 s | 1.36 s | **2.45 s** | 0 |
| [Seed 3](../reports/release-steady-3.txt) | 0.99 s | 1.31 s | **2.38 s** | 0 |

These figures depend on a random draw. The busiest owner is asked for 23 pages a second, or 3% of all, and no two are alike.
In [one of three runs with slightly older builds](../what-the-tail-is.md#at-full-size-again), its leg crossed a line of 10 Mbit/s,
which carries 17. The slowest 1% of all pages then took **10.6 s**, and **0.6%** failed.

The median page spends 0.7 s on distance, since its answer crosses 20 links, and 0.2 s on [padding](../../docs/protocol/hiding.md#legs).
Routers delivered 1.9 Gbit/s on 105 cores. From 0.2 to 2.7% of the downloads of 1 MiB failed behind full links, against a target of 3%, and 6 to 11% of those of 5 MiB.
The longest outage after one failure was 4.1 to 4.5 s, against a promised 30.

Two harder workloads were played in the same way.

| Workload | 99%; 99.9% of pages | Pages failed |
| --- | --- | --- |
| [The mesh splits and heals](../reports/release-split.txt) | **4.4**; 10.6 s, against 4; 12 s | 0 of 108,076 |
| [An older build, where busy owners drew narrow legs](../reports/one-trip-split.txt) | **14.4; over 60 s** | **549** |
| [An owner of 300 blocks leaves and returns to a backlog](../reports/release-big-owner.txt) | 56; 60 s | **1** of its 2,237 |
| [An older build, where it drew a narrow leg](../reports/one-trip-big.txt) | Over 60 s | **756** |

No real run misdelivered a request, gave a wrong byte or lost a claim.

Those runs give each link the whole of its router's uplink. In a home, a router's links share it, and wick then does far worse. These are
[simulations of 0.6.0](../members-homes.md) with two round trips and ideal links, which play the workload's first 100 s.

| Uplinks | Median; 99% of pages | Pages failed, of 74,356 | Downloads of 5 MiB failed | Bytes delivered |
| --- | --- | --- | --- | --- |
| Each link has its own | 1.69; 2.20 s | 0 | 6% | 98% |
| `--shared-uplinks` | 1.86; **17.3 s** | **122** | **44%** | **78%** |

With shared uplinks, a fetch also got no byte for **35 s** after one failure, against the promised 30. In all these runs each router's `uplink_mbit` was set.

## An overloaded site

Answers that all differ get at most one path's worth of bandwidth from each holder. Here one site among 300 simulated routers is asked for
more than its line carries, for 30 s with a deadline of 10 s. [These runs](../admission.md) are of early builds.

| Line | Answer | Overload | Share of the line that is finished answers |
| --- | --- | --- | --- |
| 10 Mbit/s | 50 KiB | 1.9 times | 91% |
| 10 Mbit/s | 50 KiB | 9 times | 85% |
| 10 Mbit/s | 1 MiB | 10 times | 80% |
| 2 Mbit/s | 3,800 bytes | 9 times | 70% |

Greater overloads wear a site down: at 17 times, two of three runs with real routers fell to **1 Mbit/s**. When four busy
sites among 600 real routers went through a split, their slowest 1% took 4.3, **7.0 and 13.9 s** in three runs, against 5 s.

## Growth

The target is 30,000 routers with 250,000 records. Real ones played `lanternwick-30000` once, at c474eed, on 120 machines
that were saturated. A bug that is now fixed cost 42% of pages a round trip, and every failed page was of one overloaded
holder. [The journal](../growth.md#the-commands) has the commands.

| Figure | Target | Result | Trial |
| --- | --- | --- | --- |
| Slowest 1% of pages under churn; pages failed | 1.6 s; none | **5.6 s; 0.35%** | That run, at 1.2 Gbit/s |
| The same | | **9.2 s; 0.47%** | That run, at 2 Gbit/s |
| The same | | **2.0 s**; none | Simulated, with 1,300 sites and no downloads |
| The largest router's memory | 128 MiB | **133 MiB** | That run |
| Directory bytes that the median router sends in a day | 40 MB | 22 MB | 200 simulated routers, scaled |
| Idle bytes a second: median; 99% | 2.5; 20 kB | 2.4; 19 kB | 3,000 simulated routers |
| Catching up after 8 hours at 10 Mbit/s | 20 MB; 20 s | 14 MB; 13 s | `waking-6` |
| The first page from an empty disk | 300 s | 199 s | `waking-6` |
| An idle router's memory | 64 MiB | 43 MiB, and 63 at most | `waking-6` |
| Owners named by visiting; readers named by a site | 6% | **6.7%; 6.2%** | `lab/model`, at full size |

## Beside hostile routers

Of 300 simulated routers, 15 [misbehave](../../docs/lab.md#hostile-routers). Each row has three seeds of about 2,700 pages, at ad1d428.

    wick-lab generate h.json --routers 300 --seed 23 --duration 60s --deadline 60s --load 2
    wick-lab hostile h.json --seed N --ideal --warmup 25s --share 0.05

| They | 99% of pages | Failed |
| --- | --- | --- |
| Drop sessions as heralds | 1.0 to 1.8 s | 0 |
| Lie about metrics | 3.7 to 4.1 s | 0 |
| Drop sessions as guards | 5.6 to 6.3 s | 0 |
| Drop sessions as entries | 7.0 to 7.4 s | 0 |
| Attract routes and drop everything | 4.9 to 7.4 s | 9 |
| Read nothing | 6.5 to 8.7 s | 5 |
| Cut transfers off | 9.1 to 11.2 s | 0 |

## Beside Tor

A first visit takes Tor two to four times as long, but Tor is ahead on a later page. Its relays connect directly, while wick
goes from friend to friend. Cells have the median and the 90th percentile in seconds, for links of 14 ms (near) or 53 ms (far).

| Fetch | wick, near | Tor, near | wick, far | Tor, far |
| --- | --- | --- | --- | --- |
| First page | 0.49, 0.60 | 1.41, 1.90 | 1.03, 1.21 | 4.33, 5.42 |
| Second page | 0.47, 0.55 | 0.31, 0.44 | 0.93, 1.13 | 0.86, 1.15 |
| First 1 MiB | 1.5, 2.4 | 3.2, 4.1 | 2.2, 3.6 | 8.2, 10.4 |
| Second 1 MiB | 1.5, 2.2 | 1.5, 2.0 | 2.1, 3.8 | 2.6, 3.5 |

wick had 100 real routers, and Tor 0.4.9.11 a private network of 30 relays. Each cell has 84 to 147 fetches through SOCKS,
sent as Tor Browser sends them. Tor's relays were idle and had 1 Gbit/s, while wick had home lines but a small mesh.
[The journal](../beside-tor.md) has more.

## Folders and joining

These figures are from four to eight real routers on one machine. The journal has the set-ups for
[folders](../large-folders.md), [inboxes](../inbox.md) and [invitations](../invitations.md).

| Task | Result |
| --- | --- |
| A [follower's](../../docs/protocol/holders.md) first copy of 50,000 files of 4 kB, in three runs on two cores | **2,411 to 3,266** files a second, against 5,000 |
| One edit among 100,000 to a million files reaches it | 0.5 to 0.7 s |
| One changed byte in a file of 5 GB | 1.3 MB sent, in 52 s |
| 100,000 files at rest: first holder; follower | 0.9% of a core, beside a whole walk about every 11 s; 0.5% |
| Memory at rest with 100,000, 400,000 and a million files, beside the kernel's 1 kB for each watched file | Up to 47, 124 and 319 MiB |
| The first holder's peak memory with a million files | 2.1 GiB |
| What an idle follower adds to either router's traffic | Up to 34 MB a day |
| `wick send` of 50 MB, three runs | 3.1 to 3.2 s |
| From `wick join` to the first page, five runs | 3.1 to 5.2 s |
