# Fewer wake-ups, without making pages wait

**Partly gone:** [trains](trains.md) replaced its timer.

**Problem.** The aim was half of 0.1.2's processor time for each delivered byte. A relayed packet needs under 1 µs of cipher and cost 30 to 60 µs. The profile
of 100 routers at Lanternwick's load was flat: 26% going to sleep and waking, 19% socket calls, and the rest spread over code that runs with cold caches. Home
links space packets 0.5 to 3 ms apart, so nearly each one is a wake-up. [Napping for all packets](event-loop.md) had failed, and would cost a page at each of 56 hops.

**Choice** (2b3b07f). About 85% of the bytes are downloads. Their sender marks them *patient*, the kernel steers them to a second socket on the same port, and a
busy router reads that every 6 ms. Any other packet wakes it at once. Timestamps restore the order, and keep the wait out of measured delays.

Three pairs of 100 routers ran side by side on 12 cores, at c872e66 and with `typeOf` changed to mark nothing:

| | Unmarked | Patient |
| --- | --- | --- |
| Routers' cores | 1.04, 1.45, 1.20 | 0.83, 1.12, 0.99 |
| 50 KiB, median, ms | 627, 561, 601 | 619, 553, 583 |
| 50 KiB, slowest 1%, ms | 882, 743, 1,267 | 887, 701, 1,210 |
| 1 MiB, median, ms | 1,639, 1,646, 1,617 | 1,708, 2,042, 1,561 |

In the second pair the patient run delivered 7% less. Runs draw different guards, which blurs the last row.

**The aim is missed.** Entries and copies of replies send more packets, which uses up the gain. These ran in turn, with seeds 701 to 703:

    wick-lab generate w.json --routers 280 --seed 701 --duration 45s --deadline 15s --churn 0 --observers 0
    taskset -c 0-27 wick-lab run w.json --out out --observe 0 --settle 8s

| | 70a1e4c | a894a63 |
| --- | --- | --- |
| Routers' cores | 2.99, 2.63, 2.91 | 2.64, 2.88, 4.52 |
| Delivered, Mbit/s | 49.7, 46.0, 55.1 | 50.7, 44.3, 52.2 |
| 50 KiB, median, ms | 641, 681, 664 | 795, 895, 822 |
| 50 KiB, slowest 1%, ms | 905, 990, 903 | 1,644, 1,175, 3,481 |

The host was contended in the last run of a894a63, and in the first of 70a1e4c. Of the wake-ups that remain, 45% are for pages, and heartbeats, naps and timers share the rest.

| Not built | Why |
| --- | --- |
| Pages in groups of three packets | By arithmetic, it adds about 32 ms to a page |
| Patient backup copies of a reply | An estimated 10% fewer wake-ups, but the slowest pages are those that need the copy |
| Heartbeats that never wake | An estimated 7%, and failures would be noticed later |

## Other changes

| Change | By itself |
| --- | --- |
| Do not search above an uplink that has just proved right (8112f88) | The queue of a full 10 Mbit/s line fell from 15 to 2 ms at the median, and from 24 to 5 ms at 99%. A router with late timers still searches: without that it used 85% of its line |
| The last packet of a burst asks for an answer (8112f88) | A lost request is repeated 20 ms sooner |
| Count other tunnels only for what their paths have carried (c98c61c) | A newcomer's guessed rate made a neighbour take nine tenths of a shared uplink, with 4 of 60 seeds; now with none |
| A window for a delay line inside a router | A padded leg to one's own door had been held to 8 Mbit/s |
| 6 MiB of room for garbage while busy | 30 routers on a core, offered 1,400 pages a second, finished 141, 104 and 149, against 114, 68 and 31. They lost 0, 2 and 0 tunnels, against 8, 45 and 36. After filling its directory, an idle router has 10.9 to 13.8 MiB; one earlier run had 11.1 |

Bursts of 3 ms in place of 8 did not make pages quicker in a simulation of 1,000 routers. A first window of 512 KiB gained 1 MiB fetches 80 ms, within the noise.
Stricter limits on a starved router's connections gained nothing, on a very busy machine.

## Transit

Twice Yggdrasil's rate needs about 1.0 s/GB. Go's AES-GCM takes 0.7 s/GB of ours and the kernel 0.8, so no change to the rest can reach it.

**Wrong guess.** Real pages were 200 ms slower than simulated ones, and we suspected tunnels. Without padding, real tunnels and ideal links agreed (519 and 532 ms to
the first byte). The causes were a stale padding radius, and 0.8 ms of emulation at each hop.
