# Delay that a line adds at one step

**Problem.** On a line that holds all packets for 20 to 300 ms twice a second, 60 MiB took 15.2 s, against 11.5 s by plain TCP. In real runs of the ring of islands,
a bridge ran at 5 to 22% of its rate while pages waited in front of it. A trace of the cuts showed three causes:

1. The rate came from a stretch of 40 ms. One hold inside it read as a line of a half or a tenth of the speed.
2. Packets that overflowed the line's buffer during a hold counted as overload.
3. After any cut, the rate crept up by 0.4 to 3% a round trip, and some cuts also lowered the rate that a quiet tunnel returns to.

Ignoring delay altogether passes that download, but delays a call on the same uplink by 950 ms.

**Choice** (f72689b, 0bc51c9). Our own queue grows packet by packet, and a hold adds its delay between two acknowledgements. A step of over 8 ms is a *holdup*, and its
time and packets are left out of the evidence. Two limits keep this from becoming an excuse: the third step in a row means a slow line, and at most half of all time is excused.

## What each part gains

The figures are from the simulated line of the package's tests, one seed each, with downloads in trains. Each cell is the range over eight cases: lines of 2, 10 and 50 Mbit/s, round trips of 6 to 160 ms, and
the uplink set or not. It is the share that was used of the time in which the line was not holding.

| Build | Mostly short holds | 20 to 300 ms, uniform | 10 to 50 ms, eight a second | 100 ms in every 500 | Worst median queue |
| --- | --- | --- | --- | --- | --- |
| Before | 50 to 91% | 38 to 80% | 60 to 86% | 43 to 93% | 12 ms |
| **Chosen** | 97 to 100% | 84 to 100% | 93 to 100% | 98 to 100% | 31 ms |
| Without the tight window after a long holdup | 99 to 100% | 97 to 100% | 94 to 100% | 98 to 100% | 93 ms |
| Losses before a holdup was heard of still count | 92 to 100% | 70 to 99% | 92 to 100% | 91 to 100% | 24 ms |
| A queue that is not growing still cuts the rate | 97 to 99% | 73 to 99% | 95 to 100% | 97 to 100% | 62 ms |

The tight window costs some throughput on long paths. We keep it, because the queue that it removes stands in front of pages and calls.

With mostly short holds, 50 KiB took up to 78 ms longer on average than an ideal sender needs, and now up to 4 ms. That leaves out the line with 1% loss, where retransmission costs 50 ms either way.

In a *dip*, the line slows down for a moment instead of stopping, as a saturated emulator's does. The table gives the share of 50 Mbit/s that was used in the second after one, when the tunnel had carried 8 Mbit/s before it.

| Dip | Before | Holdups alone | And steps of 50% back to the earlier rate |
| --- | --- | --- | --- |
| To 5 Mbit/s for 0.2 s | 31% | 96% | 96% |
| To 0.5 Mbit/s for 0.3 s | 16% | 76% | 91% |
| To 0.1 Mbit/s for 0.6 s | 0% | 59% | 92% |
| To 2 Mbit/s for 2 s | 34% | 55% | 60% |

With real routers the download now takes 12.2 or 12.3 s, and plain TCP 11.2 to 11.5 s, in six runs. The rest is not ours to gain: the holds happen to take 15% of our turn and 10% of TCP's,
and the calm line's 10.7 s with those holds added would be 12.6 s. The call is delayed by 13 ms.

In a simulation of 800 routers without failures, such spikes on a tenth of the links took pages' slowest 1% from 1,031 to 1,079 ms, and with another seed from 923 to 1,034 ms:

    wick-lab generate w.json --routers 800 --duration 60s --deadline 15s --churn 0 --seed 5
    wick-lab sim w.json --out out --observe=false --spikes 10 --seed 1

There a slow page spends 3 to 10 ms in slow tunnels, 8 ms in lines' buffers and 4 to 11 ms on lost packets. So we again left out forward error correction and shorter bursts.

In the first 110 s of `medium` the same spikes took it from 1,413 to 1,443 ms. In `full-bridge-60` they took it from 635, 696 and 630 ms to 823, 765 and 824, which misses the aim of 1.25 times in two seeds of three.
The holds themselves are about 100 ms of that, and the rest is a longer wait at the full bridge. The tunnel's window is not the cause: without the tight window the figures were the same, and with 240 ms more of window
they moved by under 25 ms, in both directions. We suspect that a hold sends several pages to the bridge together, but did not show it.

## What failed

| Try | Result |
| --- | --- |
| A step of 15 ms as the threshold | A real hold of 20 ms often falls across two acknowledgements, and still cut 25 to 40% |
| The tight window after every holdup | A rate of twice the line's also makes small steps. The window then hid the overload, and the median queue was 40 ms on a calm line |
| Cut to what arrived whenever the window had been full | Jitter of 30 ms and more starved the tunnel |
| Excuse only losses among the packets sent during the hold | Losses behind a queue that two holds had left cut 51 to 1.6 Mbit/s |
| Skip the common pause of every 5 s after a holdup | Nothing measurable |

**Wrong guesses.** The simulator's spikes only deliver late, and never cost the old code a page: 2,712 ms at the slowest 1% of the ring with spikes on every link, and 2,733 ms now. What hurts is a line that also *sends*
nothing while it holds. We also took losses after a gap for an outage without any limit, so a sender behind a policer kept its full rate and lost 99% of its packets. They now share the holdups' allowance.

**Not shown.** On the real ring, on a host with a load of 140 for 32 cores, f72689b still left 1.4 s of "slow tunnel" in the slowest 1% of pages, against about 2 s before. On a calm host it left none.
The rule for dips came after those runs. With it, and the emulator stopped for 20 to 300 ms about three times a second, "slow tunnel" was 21 ms of the slowest 1%, in one run.
We have no run of the old code under those stops.
