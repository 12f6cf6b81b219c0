# Routes leave a steady link sooner

**Problem.** A page that meets a failure loses about 2 s, and 0.6 to 0.9 s of that goes by before the link is given up. With 9,000 real routers, all of the slowest 0.1% of pages were due to failures or retries.

## Options

These trials were made on 0.4.0, with 600 simulated routers under tenfold churn. The figures are the slowest 1% of pages in seconds, on three seeds in the first column and one in the others.

| Rule | Even lines | A tenth hold packets for up to 300 ms | Up to 700 ms | Lossy lines |
| --- | --- | --- | --- | --- |
| 900 ms for all | 1.78 | 1.86 | 4.75 | 2.85 |
| A forwarder sends an unanswered Open another way | 1.76 | | | |
| Flows leave a link that owes an answer | 1.45 | 1.79, with 45% more retries | | |
| About 530 ms for all | 1.46 | 1.58 | 8.95, and start-up never ended | 3.62 |
| **Only for links with no late heartbeat** | 1.47 | 1.48 | 3.60 | 2.92 |

## What was built

- The tunnel stays up for 900 ms as before, and is [stalling](the-split.md) from 490 ms and 1.25 round trips on. So a router that hears nobody changes nothing, and one that has stood still keeps its routes and legs.
- A lost heartbeat does not count as a late one if the first ping is answered. Traffic hides lost heartbeats, so busy links would otherwise be left sooner than idle ones. That still holds in part for links that lose several percent. No metric depends on it.
- Three pings always go first. Unanswered data used to spread them 100 ms apart, which left time for one.
- A router that sends one of them 30 ms late, or wakes that late for the verdict, waits the 900 ms.

Three fresh seeds of the same workload had about 4,100 pages each. Every cell has the slowest 1% and 0.1% in seconds.

| Steady links | Seed 11 | Seed 12 | Seed 13 | Updates, thousands |
| --- | --- | --- | --- | --- |
| Are like others | 2.54; 4.88 | 1.50; 4.13 | 284 pages failed | 506 |
| Go down sooner | 2.18; 4.43 | 1.40; 3.17 | 281 failed | 462 |
| **Are stalling sooner** | 2.32; 3.49 | 1.38; 3.92 | 286 failed | 477 |

On seed 13, one line of 10 Mbit/s was overloaded. The last two rows differ by less than the seeds do, so we took the one whose false alarms cost less. The commit before the choice has both.

## False alarms

The lab's report now counts the links that were given up with no fault behind them. None of the nine simulated runs had one. 150 real routers played 65 s of tenfold churn on a machine that was busy with other work.

| Cores | Packets over 5 ms late | Links given up | With no fault |
| --- | --- | --- | --- |
| 3 | 1.0% | 53 | 0 |
| 2 | 6.3% | 74 | 0 |

A friend that stands still for a quarter of a second can raise one. Its links then keep the longer patience for two minutes.

## The split's updates

Steady links and others are now left up to 0.4 s apart, and [such a gap once doubled the updates](the-split.md). We played `lanternwick-split` on routing alone, with 24 doors scaled to 900.
The same runs suggest why 9,000 real routers of 0.4.0 took 355 million. Their excess lay in the split itself, at 206 million against 0.2's 86, and not in the flapping or the heal. Each row is one run.

| Conditions | Updates, millions |
| --- | --- |
| All links are left after about 0.9 s | 203 |
| Nine in ten of those that had been up for 10 s are left sooner | 202 |
| 2,000 false alarms | 233 |
| Each hop is about 20 ms late; 60 ms | 265; 292 |
| 20 ms late, and steady links are left sooner | 260 |
| 2% of links are left up to 4 s late | 287 |
| That, and 20 ms late | 313 |

So the short patience adds nothing, and starved machines could explain most of the rest. A link that has read a packet late is trusted through four times that delay, up to 5 s, and is not stalling meanwhile. A few such links across a split are enough.
That run had 37 saturated machines of 80, but did not record when links were left, so this is an inference. Pages asked as the split began had a slowest 1% of 5.4 s, against 4.6 before and 4.4 after, so the storm cost them a second at most.
We did not try leaving such links at 0.9 s. It would take routes off every starved router at each of its stalls.
