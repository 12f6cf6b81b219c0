# Busy blocks on narrow legs

**Gone.** So are its extra legs, and [its order of queues](shortest-first.md).

## Problem

Lanternwick's most popular block draws 60 Mbit/s and 3% of all fetches, so it alone can decide the slowest 1%. All of it
crosses one first leg. In the first simulation at 9,000 routers (ideal links, the 30 hottest blocks and 200 others), the
median 50 KiB fetch took 0.9 s and the slowest 1% took 56 s. Every slow fetch was of one block.

The overload was 34 Mbit/s on a narrower leg, but its pages alone would have fitted. We took the cause to be a loop of our
own making: starved downloads heard nothing, took that for a dropping router, and resumed on new flows, which count as short
and so crowded out the real pages.

## What we changed

Together, in f2e4caf:

- A flow that waits gets a trickle, and any byte counts as a sign of life, so a queue no longer causes rescues.
- A lane finishes one transfer at a time, the newest first when it is long. With equal shares, an overload makes all of them miss their deadline.
- A guard adds second legs for a tether that backs up, and heralds give each session to the leg with the fewest.
- An owner whose *pages* queue on its first leg shares the load with its standby.

| Simulation, ideal links, 30 hottest blocks | 50 KiB failed | Slowest 1% | Delivered of offered |
| --- | --- | --- | --- |
| Before (190 s of churn) | 218 of 24,336 | 56 s | 76% |
| After (90 s of churn, fewer other blocks) | 0 of 13,720 | 1.3 s | 87% |

We did not measure the four apart. Newest first made no difference to pages on `medium` (slowest 1% over three seeds: 3.20,
2.94 and 3.42 s, against 3.23, 2.99 and 3.41 s in order).

One gap showed later, in a mesh with few doors. Pages fit in a hop's credit and never back up, so a second leg that was too
narrow for pages alone was never widened: 189 of 1,102 fetches failed. Counting sessions as well brought that to 0.

## Wider first legs

What still fails is the downloads of about a dozen owners. From cheapest paths on the graph, for owners with an uplink of 50
or 100 Mbit/s, the narrowest link of the first leg is:

| Choice of guard and path | 10 Mbit/s or less | 25 | 100 |
| --- | --- | --- | --- |
| Any of the 45 nearest doors (kept) | 51% | 45% | 2% |
| The same, by the widest feasible path | 46% | 50% | 2% |
| The same, with six times the cost for slow links | 30% | 65% | 2% |
| The widest of 8 of them | 12% | 73% | 13% |
| The widest of all 45 | 8% | 51% | 39% |

Choosing by width leaves a fast owner only a few likely guards, which we expect to make it easier to name; we did not build it.
The higher cost lengthens both legs by 20 to 30 ms and was not tried in the simulator.

| Simulation, 16 hottest blocks, no faults | Delivered of 261 Mbit/s | 1 MiB failed, of 1,607 |
| --- | --- | --- |
| Standby only when pages queue (kept) | 198 | 352 |
| Also when files queue (d836a88) | 206 | 331 |
| And with the standby behind another first hop | 205 | 333 |

We had guessed that a second leg would win back half of the loss. It won 8 Mbit/s of Lanternwick's 2,000, and each owner that
uses two legs is nearly twice as likely to be named by traffic. So it went, and **the aim of 1.9 Gbit/s delivered is given up
for the owners' sake**. A busy archive's remedy is a second holder, which its member chooses knowingly.

The rule for pages stays, though an attacker can set it off. Without it a service is down, and whoever can saturate a leg can
also trace it by the delay that this causes to others.

## Raced attempts in an overload

A holder answers on every attempt that a reader races, which could multiply the load just when there is too much. Sending on the
oldest attempt only made no clear difference on two overloaded thin graphs (slowest 1% of pages: 10.2 to 7.9 s on one, 7.0 to
7.9 s on the other), and would cost a round trip after some failures. Not kept.
