# Pages that wait for another friend's downloads

[One pacer for all tunnels](one-pacer.md) has replaced this design.

**Problem.** With shared uplinks, [9,000 real routers](where-the-time-goes.md) failed 3% of their pages, where ideal links had failed 0.16%. A link sends [the shortest transfer first](shortest-first.md), but only among its own flows.
One full router of 25 Mbit/s sent its nearest friend 10 Mbit/s, and pages waited 0.2 s there. Another friend got 1.8 Mbit/s, and its pages waited 15 s.

We traced the rates of a full simulated router, in the first trial below. Two tunnels stayed at 0.1 Mbit/s for seven seconds, with up to 350 kB of pages behind them, while a third sent at 7.
Every step of a rate is a share of itself, and needs eight packets of evidence. So nothing evens the tunnels out, and a slow one also moves slowest.

## The design

A tunnel whose pages would take over 30 ms to leave takes rate from the fastest other full tunnel, once in a round trip. Their sum stays the same. It does so only while the two have been seeing the same queue.
No path changes, and nothing new is sent. A friend can slow the router's other tunnels by asking for pages, but only on a line that is full, where its traffic slowed them before.

| Option | Failed, of 734; slowest 1% of pages | Verdict |
| --- | --- | --- |
| None | 5; 8.5 s | |
| Ideal links, which take turns | 0; 1.7 s | The limit |
| Take half the own rate again, while both tunnels meet a queue | 0; 11.1 s | A starved tunnel meets none, and half of nearly nothing is no help |
| Take a sixteenth of the uplink at least, and leave the other a twelfth | 0; 2.5 s | It cannot tell a slow friend from a full uplink |
| **That, with evidence that the queue is shared** | 0; 2.5 s, with the first rule for evidence | Chosen |
| One pacer and one order of flows for all tunnels | Not built | It should come nearer the limit, but must learn the line's rate and which tunnels share it |
| Hold downloads while pages wait anywhere | Not built | A friend who reads slowly would stop all downloads |

    wick-lab generate e.json.gz --demand even --routers 150 --load 3 --duration 20s --deadline 20s --seed SEED
    wick-lab sim e.json.gz --out out --observe=false --warmup 15s --shared-uplinks [--unknown-uplinks --seed SEED]

Those trials had seed 1, two round trips, and routers that were told their rates. The rule for evidence was tuned on the two tests in `tunnel/share_test.go`.

| Rule | Pages beside downloads | A slow friend is sent, times its rate |
| --- | --- | --- |
| No sharing | 90% take up to 13 s | Up to 0.98 |
| One shared sight of 20 ms | Quick | Up to 1.27 |
| Three | Up to 5.7 s, since a calm shared queue is shorter | Up to 1.08 |
| Three of 15 ms | Quick | Up to 1.30 |
| **That, and a queue of its own counts heavily against** | Up to 0.25 s | Up to 1.15 |

## On fresh seeds

These had slot keys and `--unknown-uplinks`, and so the defaults. Each pair differs only in this change, and each cell is one simulation with real tunnels.

| Seed | Pages failed, of about 750 | Median; 90%; 99%, s | Bytes delivered, % |
| --- | --- | --- | --- |
| 6921 | 30, and now **0** | 1.12; 3.00; never, and now 1.04; 2.06; 4.4 | 60.2, and now 59.5 |
| 6922 | 9, and now **0** | 1.29; 3.24; never, and now 1.21; 3.17; 10.8 | 45.1, and now 48.5 |
| 6923 | 19, and now **0** | 1.15; 2.70; never, and now 1.17; 2.28; 6.0 | 70.8, and now 69.8 |

The earlier rule of three sights had two round trips. With routers that were told their rates, it took the slowest 1% from 3.1, 4.1 and 4.2 s to 2.8, 2.9 and 2.6 on seeds 6911 to 6913. Among 400 routers that measure theirs, it went from 9.3 to 4.2 s.
Forty real routers on two cores, told their rates, were played once each way (`--routers 40 --load 6 --deadline 15s --seed 6931`). The median went from 1.16 to 1.03 s, and the slowest 1% from 5.3 to 2.4. None of 399 pages failed.
With an uplink for each link, all four pairs that we ran were the same in every figure and in their count of packets.

**Wrong at first.** It took the uplink from the tunnel's own setting, which a router that has only just measured its line lacks. So it did nothing with the defaults, and the run of 400 routers showed that.

## What is left

- Downloads gain nothing, since the line is as full as before. That is for [tolls](tolls.md).
- It has not been played at full size, or with tolls that had settled.
- The leak studies use ideal links, on which it does nothing, so they say nothing of it.
- Routers that have just measured their uplinks overflowed queues 60,000 to 80,000 times in those runs, against about 10,000 when told their rates. [Their tunnels start at 20 Mbit/s](width-together.md#a-first-measure-of-the-uplink).
