# A rate that only evidence can move

**Problem.** Most links are idle most of the time, and a fetch is one 50 KiB burst over 27 of them, with up to 2% random loss. Windows that
shrink on loss or idleness would cost round trips on every hop. Routers also share processors, which looks like delay.

**Choice.** A paced rate that starts at the configured uplink. It falls when one-way delay shows a lasting queue, and rises when pacing
held data back without one. One-way delay costs four bytes in each acknowledgement, and keeps the friend's own queue out of our signal. Loss-based control
and a BBR-like maximum filter were not built: 6 ms of jitter is 15% of a 40 ms sample, and a maximum keeps that error.

All figures are from the simulated line in the package's tests.

| What went wrong (first version: 2399887) | Seen | Remedy |
| --- | --- | --- |
| Samples come from the ends of bursts, so part of our own queue was learned as the path's delay | Median wait 24 ms on a full 10 Mbit/s line | Drain half a burst more after a cut, and ping with the next packet: 11 ms |
| Bursts of 8 ms overflowed a 3 ms buffer at any rate | 47% of the line used | Halve the burst on loss without delay: 94% and more |
| Short bursts passed as proof of room | Rate 3.8 times the line's, under processor stalls | Only a sustained transfer may exceed the setting: 1.0 to 1.2 times |
| A shrunken MTU, like any brief outage, looked like an overflow | 1 MiB took over 3 s at 10 Mbit/s | A gap in arrivals with no queue after it is not congestion |
| Losses declared late were charged to the next trial | Rate cut from 59 to 1.4 Mbit/s on a 25 Mbit/s line that reorders | Count only packets sent at the present rate |
| A late timer left the line idle | 80% of the line used, under processor stalls of up to 24 ms | Send ahead by twice the recent lateness: 92% |
| Tunnels on one uplink never emptied its queue together, and a new address forgot the least delay, so the queue was learned as delay | Median wait up to 50 ms with four tunnels; 116 ms added in nine moves | All full tunnels pause together every 5 s: under 30 ms |
| Loss that we caused was learned as the path's own | 25% of the line used | Cap what is learned at 10% |

## Delay that is not ours

Cuts only lower the rate, so noise in the delay took it down to nothing. The tunnel now notices when cuts achieve nothing, undoes them and discounts
that delay. The figures are shares of a 25 Mbit/s line, over three seeds where a range is given.

| Evidence asked for | 30 ms of jitter | 100 ms | Least share of four tunnels on one uplink |
| --- | --- | --- | --- |
| No such rule | 33% | 2% | 14% |
| Four cuts in a row, then half the rate gone (497e18d) | 26 to 91% | 36 to 93% | 14% |
| Three cuts, less raises, then 15% gone | 96 to 100% | 79 to 94% | 2%: each took the others' queue for jitter |
| The same for a lone tunnel, and half for several (chosen) | 96 to 100% | 79 to 94% | 14% |

## Wake-ups against delay

A full 25 Mbit/s line with a 30 ms round trip. The last column is 50 KiB on the same line when idle, with 2% loss.

| Burst | Ack delay | Sender's wake-ups a second | Acks a second | Queue, 99% | 50 KiB, 99% |
| --- | --- | --- | --- | --- | --- |
| 2 ms | 20 ms | 571 | 64 | 22 ms | 115 ms |
| 4 ms | 20 ms | 347 | 65 | 21 ms | 113 ms |
| **8 ms** | **20 ms** | 202 | 62 | 27 ms | 113 ms |
| 16 ms | 20 ms | 127 | 62 | 35 ms | 127 ms |
| 8 ms | 2 ms | 453 | 407 | 28 ms | 103 ms |
| 8 ms | 5 ms | 287 | 203 | 27 ms | 92 ms |
| 8 ms | 50 ms | 183 | 32 | 28 ms | 149 ms |

Quicker acknowledgements gain 20 ms on the worst 1% of bursts over the lossiest links, and triple the acknowledgements on all links.

## No forward error correction

One loss holds up everything behind it for a round trip, so parity packets looked promising for long links. A rough model said otherwise. It took pairs of
cheapest paths on the graph of `lanternwick-steady` at full load, and charged a link's round trip for each loss in or just ahead of a 37-packet burst.

| Losses repaired for free on | Time lost: median / 99% | Path's round trip with it, 99% |
| --- | --- | --- |
| No link | 0 / 182 ms | 1.082 s |
| Links with a round trip over 60 ms | 0 / 59 ms | 1.034 s |
| All links | 0 / 0 | 1.030 s |

Perfect repair would gain 50 ms at the slowest 1%, and real parity takes bandwidth from links that are already full. Only [lines of 400 ms and more](long-lossy-lines.md) get it.

## The sender's rules in 0.2.0

Friends need not agree on any of this. [Holdups](holdups.md) and [stalls](stalls.md) have since changed the rules on slowing down, packet size and flapping.

| Matter | Rule |
| --- | --- |
| Loss | A packet is lost as soon as a later one is acknowledged; on a path that reorders, a quarter of a round trip later (15 ms at least). Its payload goes out again in a new packet |
| Lost tail | After a round trip, four times its variation and 20 ms, the oldest unacknowledged payload is repeated with *ping*. A short payload that ends a burst carries *ping*, and is itself repeated 20 ms sooner |
| Rate | Starts at the configured uplink, or 20 Mbit/s. Packets are paced in bursts of up to 8 ms, sent further ahead while timers run late. Idleness never lowers the rate |
| Slowing down | When one-way delay stays 15 ms above its least value for 40 ms, or loss is 8% above twice the path's own, the rate falls in proportion to what arrived, and the sender pauses until the queue is empty. Every 5 s, all full tunnels whose round trip has grown pause together |
| Delay that is not ours | If, after three cuts that no raises make up for, further ones halve the total rate of all full tunnels, or take 15% from the only one, and the delay stays, they are undone. That delay, up to 200 ms, is then discounted for a minute, or until the path overflows |
| Speeding up | After 40 ms in which pacing held data back and no queue formed, by a step that starts at 0.4% and doubles. Only a sustained transfer takes the rate above the configured uplink, and not for 2 minutes after that has failed. After a quiet second the rate returns to the uplink, unless the path has overflowed below it |
| Packet size | Starts at 548 bytes. Padded pings try IP packets of 1,500, 1,492, 1,420, 1,280 and 1,000 bytes, and again each minute. If one payload is lost three times and nothing of full size passes, the search starts again, and payloads that no longer fit go in parts. ICMP is ignored |
| Least round trip | Taken from eight pings before the first up. It then moves only in steps of more than 6 ms and an eighth, so that traffic does not show in link costs. A rise must last 15 s, in which the router lets its own queue empty once |
| Flapping | One failure is forgotten every 15 s. With more than four remembered, the link must work for 1, 2, 4 or 8 s before it is up |
| Member's rate limit | Covers all tunnels together, with headers. Friends take turns. Heartbeats and hellos are exempt |
