# Measuring routers, and not the lab's machines

In 0.2's full-size run of `lanternwick-steady`, 41 of 112 machines were saturated. Packets were 1.2 ms late on average at each of a page's 50 hops, and the lab itself took 119 cores.
Real routers' slowest 1% of pages was 300 ms above the simulator's, and on the ring of islands some fetches were silent for 60 s. Nobody could say how much of that was the lab.

**The gap is now about 200 ms, and 140 of those come from five machines whose hosts stole their time. The lab now takes 80 cores, which misses the aim of 60.** Every figure is one run unless it says otherwise.
The machines were shared virtual ones with AMD EPYC cores, whose speeds may differ twofold. [The first shaper](lab-shaper.md) has an entry of its own.

## The first runs of 0.3

Both had 9,000 real routers of b26f024, on 100 machines of 8 cores, with 10 more left out. The routers had changed much since 0.2, so only the last four rows say much about the lab.

| | Steady, 0.2 | [Steady, first 220 s](reports/run-steady-b26f024.txt) | Ring, 0.2 | [Ring, first 110 s](reports/run-islands-b26f024.txt) |
| --- | --- | --- | --- | --- |
| Pages: median, 99%, 99.9% | 1.06, 1.69, 5.3 s | 0.99, 1.41, 2.3 s | 3.0 s; 3.9% failed | 1.79, 4.9, 7.9 s; none failed |
| Longest silence after a lone failure | 7.8 s | **17.1 s** | 60 s | 14.6 s |
| Traffic between machines (for the later runs, as estimated) | 31% | 26% | 61% | 36% |
| Most sent by a machine, mean of the run | 202 Mbit/s | 212 | 530 at any time | 444, and 858 in one second |
| The lab's cores; µs a packet | 119; 26.6 | 80; 19.4 | | 66; 17.2 |
| Mean lateness | 1,232 µs | 862; about 500 on the median machine | | 1,060 |

The silences are the routers' own. In the steady run they were downloads queued at three overloaded holders, which got their bytes up to 17 s apart, with or without a failure.
On the ring they were pages asked for just before the second cut, and queued downloads. The silence of 60 s did not come back. Both the routers and the lab had changed, so we cannot say which had caused it.

## What the machines add

- In the steady run, five machines lost 40 to 49% of their time, and delivered packets 3 to 10 ms late on average. Pages whose paths avoid them had a slowest 1% of 1.27 s, against 1.41 s for all.
  The simulator gave 1.21 s for the first 35 s, with a slightly earlier build.
- One workload of 600 routers was played both ways with one build. The simulator gave 753 ms at the median and 1,017 for the slowest 1%.
  Four real runs on eight machines gave 755 to 787, and 987 to 1,049. So where no machine is badly hit, real routers are within about 35 ms of simulated ones. One millisecond more on every hop moved the simulator's median to 792.
- On the ring, one machine lost 56 to 70% for nine seconds and held packets for up to 1.1 s. That was the largest cause for 124 of the 434 slowest pages. It had passed its test, and no test beforehand can find that.

## Testing spare machines

The first test had each core do a third of a millisecond's work every millisecond, and ranked by lateness. **It passed the six worst machines of the steady run**, with 0 to 4% stolen. Afterwards we tried three loads on all 110:

| Load for 8 s | Stolen from those six, % |
| --- | --- |
| Every core always busy | 2, 1, 0, 0, 0, 1 |
| A thread for each core: 600 µs of work, 300 of sleep | 38, 11, 7, 5, 5, 6 |
| Three threads for each core: 50 µs of work, 300 of sleep | 38, 34, 14, 10, 11, 23 |

So a host takes its time when a core wakes, and the test is now the third load, ranked by stolen time. On 16 other machines it gave 40% for the one that lost 43% in runs.
It found one of the four that lost 10%. Machines also get better and worse within minutes, which may be part of why the first test failed.

That suggested keeping every core awake with a loop of the lowest priority. We tried it from a shell, alternately with and without, twice on each of two sets of eight machines.
The worst machine's loss fell from 8 to 49% to 3 to 6%, and the lab's processor time by a sixth. But 1.5 to 1.7% of packets were then over 5 ms late, against 0.06 to 1.8%, and the slowest 1% of pages took up to 1.49 s in place of 1.0.
On machines of one core, 13% were late in place of 0.5%. Hosts seem to ration a machine that never rests. It was never built into the lab.

## The shaper's cost and lateness

600 routers on eight machines, about 275,000 packets a second, 23 s each. The first row also has the old placement.

| Shaper | Lab's cores | Routers' cores | Mean lateness, µs |
| --- | --- | --- | --- |
| 0.2 | 7.1 | 12.0 | 891 |
| Shards serve the trunks, own whole routers, and sleep without Go's scheduler; a tick of 1 ms | 5.8 | 12.0 | 806 |
| A tick of 250 µs | 7.8 | 12.7 | 298 |
| The same, but a packet waits up to 1 ms for the end of its burst | 7.5 | 12.6 | 493 |
| That with one thread in place of two | 6.1 | 13.0 | 784, and 17 times as many over 5 ms |
| That with two real-time threads | 7.3 | 12.7 | 485 |
| That with a thread on each core, and routers pinned beside it | 9.9 | 10.5 | 477 |

Exactness and cost pull against each other, because both come from waking. We took a tick of 500 µs, which gave 460 to 490 µs on calm machines. Going on to 250 would gain a page about 8 ms.
Holding bursts is in 959de99, and was removed. Rounding to the nearest tick would halve the mean error for nothing, but deliver early.

In the full run's profile, 60% of the lab's time was the kernel's, passing packets to routers' sockets and waking them. Reading routers' packets took 9%, trunks 12%, sleeping 6%, and asking for status 6%.
So what is left falls only with the number of packets and wake-ups, or with a coarser tick.

## Between machines

We had taken 530 Mbit/s for a machine's ceiling. It is one TCP stream's: single streams carried 330 to 1,950 Mbit/s, and twelve from one machine 4,400 together, at 170 to 910 each.
So lines now share a trunk only up to 80 Mbit/s of expected traffic. One line still takes one stream, since spreading it would reorder it. The ring's bridges expect up to 290 Mbit/s, and the machines at their ends were 1 to 3 ms late on average.

Placement had no units, ignored cuts, and counted a busy router's bytes as dearly as a quiet one's, so it kept the ring's busy routers apart. It now estimates Mbit/s at four moments, and anneals.
For 112 machines, with both placements judged by the new estimate:

| | Crossing, old and new | Busiest machine's Mbit/s | Busiest machine's work, over the mean |
| --- | --- | --- | --- |
| Steady | 33%, 26% | 245, 178 | 1.71, 1.20 |
| Ring, after both cuts | 59%, 39% | 627, 610 | 2.08, 1.20 |
| Steady on 990 machines | 69%, 56% | 122, 122 | 2.13, 1.28 |

We had hoped that keeping bridges inside machines would lower the ring's peak. It cannot: what passes through a machine leaves it again, wherever the chain is cut.
The estimate said 251 Mbit/s for the steady run's busiest machine, which sent 212. For the ring it said 602, and such machines sent 500 to 750 after the second cut.

## Runs that end early

A machine used to end its routers once its own fetches were over. That was harmless while every workload ended a minute after its last fetch began. With `--until` it failed other machines' fetches, as the first rehearsal showed. Machines now wait for each other.

A run that is cut short scores only fetches whose deadline had passed. Scoring all that had ended would keep the quick ones of the last minute and lose the slow ones.
