# Hostile routers as real processes

## The problem

The simulator gives computing no time. It showed that a flood's work was bounded, and could not show that a router keeps up. So each misdeed now
runs against real routers as well, judged by the same code. That found two faults.

## A flood took all that a slow router had

One member's flood of doors, 400 a second, asks 11 to 15% of a core of every router. Given that, none of 523 fetches failed. The first run was on an overloaded
machine, and 493 failed. We could have blamed the machine, but a small computer is in the same position. Records were verified 32 at a time, with the next batch
due at once. That bounded each pause, and not the share of the time.

| 30 routers, one flooder | Failed of 198 | Median |
| --- | --- | --- |
| Two cores, no rest | 113, 49 and 40, at two commits | 3.0 s or more |
| Two cores; rest three times as long as each batch took | 0 and 0 | 0.5 s |
| **Two cores; rest three times what a batch took beyond 250 µs a record** | **0** | 0.6 s |
| The same on one core | 0 | 0.6 s |

The second row would slow a quick router's start as well. With the third, 24 routers took in 2,400 blocks in 10.4 s on seven cores (10.5 s before), and in
19.8 s on two (21.6 and 35.1 s). As shipped, only new blocks and doors cause a rest, since a healed split needs the beacons of established blocks at once.

## A holder stood in for itself

In a flood of hellos, a block with one holder served one GET twice, 6.8 s apart. A reader that is told "elsewhere" and then hears nothing for 4 s asks a
stand-in. But a holder also says "elsewhere" to a late hello, since [a replay could otherwise steer readers](early-data.md). The stand-in was a new stream, and
the slow holder could not know it. It now keeps the stream's ID. Each change was sound alone, and no simulated trial was slow enough to join them.

## Memory that seemed to grow

Beside three deaf routers the largest router grew from 5 to 8 MiB in four minutes. In a run of nine it stayed at 7 or 8. Three floods of flows took it to
27 MiB in 40 s, where it stayed for the remaining 200.
