# A simulator that fetches as routers do

**Problem.** 0.4.0 made requests [wait for the handshake](requests-wait.md) and gave answers [filler](filler.md). The simulator had a fetch of its own, and got neither. At 9,000 routers it still showed a median page of 0.90 s, where real routers took 1.80 s.
Nothing compared the two, so that went unnoticed for a release. The explanation hid it a second time: it counted one way for the request and one for the answer, and called the rest `padding`.

## One set of rules

| Option | Verdict |
| --- | --- |
| Copy the two rules into the simulator | Tried first, as a patch of six lines. It gave 1.66 s at 9,000 routers. But a copy is how the two came apart |
| Run the router's web layer in the simulator | Not built. It has goroutines and blocking connections, and the simulator has neither |
| **Pure rules that both call** | `internal/web/hiding`. The simulator gives it a real HTTP request |

On `small`, seed 1, the median page went from 803 ms to 1,414 ms.

**Wrong at first.** `sim.TestEveryKindOfEventKeepsThePromises` then lost 4 of 292 pages, in two of its five settings. With that seed most owners have their guard beyond one line of 4 Mbit/s, which was full for a minute.
We blamed the filler of pages, and without any filler the line's queue drained within 20 s. But the simulator also probes every block for outages, with answers of one byte, and filler had made each 4 KiB. That is up to 0.7 Mbit/s that no real run has.
Probes now get no filler, and the test passes unchanged. The line is still nearly full.

The explanation had called that line a `slow tunnel`, because ideal links did not count their bytes. They do now.

Studies of leaks now wait for the handshake too. Their answers stay unfilled, as before, unless pages' sizes are the subject: their analyses match exact sizes, and filler would only blind them.

## The check

`wick-lab compare` simulates the workload of a real run. These are medians of the pages in `small`'s load `main`, in ms. Both real runs had a high priority, on four cores that simulations kept busy.

| Simulator | Its seeds | Against the first real run, 1,441 | Against the second, 1,661 |
| --- | --- | --- | --- |
| The old fetch | 790, 887, 774 | **−43%** | |
| The new fetch | 1,469, 1,646, 1,499 | +6.7% | −7.4%, by arithmetic |
| With the real run's short warm-up | 1,419, 1,625, 1,511, 1,301 | +1.6% | −12%, by arithmetic |
| **With the real run's guards and entries** | 1,387, 1,405, 1,465 for the first; 1,557, 1,605, 1,570 for the second | **−1.5%** | **−5.0%** |

The first real run agreed with the first simulation within 2%, and we nearly stopped there. That was luck. Two real runs differ by 15%, since 24 routers make few draws, and so a limit of 10% would often have failed by chance.
Matching the warm-up narrowed nothing. Matching the draws did, and cost the core one field, `FirstEntry`. The real runs' median pages also lost about 40 ms to late machines.

**The second real run broke promise 3.** A busy block had drawn its guard beyond that same line of 4 Mbit/s. From 75 s, when that line and its router came back, it was full for about a minute. One page was silent for 30.6 s, in the time after a lone kill elsewhere.
The shaper was at most 29 ms late, so it was probably not the crowded cores. It looks like [the backlog of a big owner](bugs/big-owner-returns-to-a-backlog.md), and was not traced further. Any real run of `small` can make that draw.

## The handshake in explanations

A run may be of any build, so the explainer cannot ask the rules. It looks at the records instead. The request's phase took 1.1 times as long as the first byte's with the old fetch, and 3.0 times with the new one and with real routers, so it divides at 2.
The first real run's median page had 729 ms of `padding`. It now has 380 ms of `handshake` and 306 ms of `padding`, and troubles on the handshake's path are blamed too.

A split's pages are reported by when they were asked for, because at 9,000 routers 898 of the slowest 1,110 came in the 15 s after the heal.

## Sleepers

A real run cannot wait for hours, and neither can a simulation of 30,000 routers. What hours of sleep cost is a stale directory: by an earlier simulation, eight hours leave 38 to 56% of beacons out of date when 30% of routers sleep.
So a router that fell asleep before time 0 restarts with earlier beacons on its disk. Sleeps that begin within a run are pauses, of any length.

An event that stops the router's steady clock, as a laptop's sleep does, was not built. A stopped process cannot be given one, and the simulator would then differ from real runs again.

A gradual cut is made of ordinary cuts before the partition, so it needed no new event and no new rule of scoring. In routing alone at 9,000 routers, a cut over 5 s had cost 73 million updates against 24 million.

## Limits of the checks

With the new fetch, and no limit changed:

| Run | Failed scored pages | Longest outage | Most updates in an episode | Processor time |
| --- | --- | --- | --- | --- |
| `islands-600` | 0 of 6,583 | 9.7 s, of 15 | 524,000, of 600,000 | 6 minutes |
| `lanternwick-steady`, with 90 blocks | 0 of 25,540 | 3.5 s | Not limited | 20 minutes |

The tests of leaks and of hostile routers passed unchanged too. The second run's median page took 1.95 s, with few doors and ideal links.

## A steadier comparison

With guards and entries matched, six seeds still gave medians from 737 to 851 ms. Against two such seeds, a perfect real run would have missed the 10% about once in twelve times, by arithmetic.
With heralds matched too, six seeds gave 758 to 799 ms. The check first took four. On one later run those gave 822 to 953 ms, and a mean 6.2% below the real median, where sixteen gave 4.4%. So it now takes sixteen, with the same limit.

A real page also loses time to its machine, which is no fault of the simulator. So 257d6c74 took off each page what the explainer blames on late and stalled machines. That made the check looser, since routers that are slow by their own fault look late too, and it was taken back. Taking off only the shaper's lateness has the same flaw, as the two share their cores. The check judges the median as measured, and so fails on a saturated machine.
A real run on three saturated cores went from 1,352 to 953 ms by that subtraction, against 778 simulated, and so failed either way. That run also stalled for 3 s while the line of 4 Mbit/s was full, and broke promise 3 by 0.4 s. Of 80 simulated runs, the worst had a silence of 19 s.
