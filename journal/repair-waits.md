# How long a repair waits

**Partly gone:** its routes to blocks are now [routes to doors](door-routes.md).

## The problem

A router without a feasible friend retracts, and must then decide when to take a longer route. Too soon, and it takes a route that is
about to be retracted too, which floods the mesh with dead routes. Too late, and readers wait. Loop freedom does not depend on the choice.

The starting design waits for the whole tree of dependent routers to answer, then as long again, and then releases them from the root.
Losing a herald took 2.7 s that way, 1.8 s of it after detection, although the routers at the edge of the tree had a good route on offer the whole time.

## Options

Each ran 30 trials on the 9,000 routers of `lanternwick-steady` with `BenchmarkRepair` and `BenchmarkWithdrawal`. Commit 4bd22dc has the
knobs (`-variant`). *Patience* is the age at which a repair takes a route on offer without waiting for its release. Outages include up to 1 s
of detection. The variants drew different victims, so differences under 0.1 s mean nothing.

| Variant | Transit death, 90% | Herald death, median / worst | Withdrawal: updates per direction, mean / worst |
| --- | --- | --- | --- |
| Starting design | 2.46 s | 2.70 / 4.26 s | 2.33 / 2.37 |
| The same without waiting as long again | 1.82 s | 1.78 / 2.70 s | 3.41 / 9.44 |
| Patience 0.4 s | 1.46 s | 1.46 / 1.86 s | 10.7 / 19.6 |
| Patience 0.6 s | 1.60 s | 1.66 / 2.04 s | 3.24 / 10.5 |
| Patience 0.9 s | 1.86 s | 1.90 / 2.32 s | 2.33 / 2.37 |
| Patience 1.2 s | 2.20 s | 2.16 / 2.62 s | 2.33 / 2.37 |
| Patience 0.9 s, with a tick of 50 ms and not 20 | 2.06 s | 2.06 / 2.76 s | 2.81 / 6.40 |

We chose 1 s and a 20 ms tick. The cliff lies a little under 0.9 s, where the spread of detection and the retraction's own travel time add
up, and the last row shows how little it takes to go over. A 10 ms tick gained 0.06 s, which does not pay for twice the wake-ups.

The price: when detection is spread over a whole second (`-skew 1s`, 20 trials), a withdrawal costs 5.9 updates with 0.9 s of patience, and 2.5 without. Tunnels send
a heartbeat every 300 ms, so their spread is below that.

## Would less patience for doors help readers?

A door is a single address, so its withdrawal may be costly, and tethers follow routes to doors. We simulated whole nodes: 1,000 routers,
twice Lanternwick's churn, ideal links, 24,342 fetches of 50 KiB.

| Patience | 99% | 99.9% | Routing updates |
| --- | --- | --- | --- |
| 1 s | 1,062 ms | 2,756 ms | 1.55 million |
| 0.25 s for doors | 1,062 ms | 2,687 ms | 1.98 million |
| 0.25 s for all | 1,046 ms | 2,559 ms | 1.91 million |

We had guessed that repair set the slowest 1%. It does not: fewer than 1% of fetches meet a failure at all. So all blocks share one rule.

## Small changes

60 paired trials of a transit death on the way to a door (commit f8f7804):

| Unsent, lower / higher | Updates | Outage, median / 90% | Mean path cost after a flood |
| --- | --- | --- | --- |
| 0 / 0 | 16,259 | 1.10 / 2.00 s | 66.37 |
| 2 / 6 | 9,575 | 1.08 / 2.02 s | 66.40 |
| 4 / 12 | 7,151 | 1.04 / 2.00 s | 66.46 |
| 2 / never sent | 6,906 | 1.04 / 1.98 s | 66.40 |

We chose 4 / 12. Never sending a rise saves no more, and would hide a lasting detour. The hope that slack would shorten outages, by
making more friends feasible, did not show.

## What the random tests found

- With a fixed patience, a dead route was still circling after 38 s in one mesh of 2,500, on links that lose half their packets.
  Patience now doubles with each relapse.
- A router in its second repair admitted a friend that had never answered the first, while a next hop had just come back. The rank in each
  open would have stopped the packet, but the checker ignores ranks on purpose.
- A router took the old route of a mute friend, which led back to itself. Unanswered routes are now dropped with the feasible distance.

## Rejected without building

A router in repair could use any friend for its *own* flows at once, since nobody routes through it. But an open from a
router that has retracted could only be its own, and openers must look like forwarders.
