# Telling an overload from a burst

**Problem.** The audit's `return` plan had 13 of 799 requests refused as overloaded on an idle mesh, and [two mends](only-the-reader-retries.md#overload-of-the-processor) had not cured it. We had guessed each time. This time we logged every answer.

The reader sat behind a link that loses 5% of packets. Its answers took 405, then 720, then 1,260 ms, with 18 hellos on their way. The router took "half as long again as the quickest, for 2 s" for a queue of its own making, and over 64 streams were waiting after an outage.
No memory of the quickest answer can mend that, because **a round trip alone does not say why it is long**.

## Options

Sixteen routers share a core, and get three times what it carries for a minute, and then 60%. Each row is one run.

| A router refuses when | `return` | Failed 30 s after the overload |
| --- | --- | --- |
| Answers have been slow for 2 s (0.3.0) | 13 refused | 0 |
| One link's queue has stood for 12 s while it was answered | Not run | **19 of 1,277** |
| **More than 32 streams of all answering links have waited, for 12 s on end** | None refused | 0 of 1,554, and 0 of 1,859 |

The second failed because a window whose queue emptied for a moment started its 12 s again, and was left out of the count meanwhile. The third asks only whether the backlog clears, which is what matters.
Round trips still decide how fast a window grows, where a wrong verdict costs only time.

## What an overload still costs

Pages were finished at 27 to 79% of capacity in each 10 s of the overload, and at 60 and 71% over the whole minute. The target is 80%. A profile of the core shows where the rest goes: 11% is the proxy's HTTP server and 8 to 10% the collector.
Two connections are accepted, parsed and refused for each one that is served, on the same core.

## The order at a crowded holder

A holder served its fresh visitors oldest first, also in an overload that lasted. Each then waited its full 3 s. It now takes the newest first once its queue has stood for 16 s, as links do.
No more pages fit: `crowd-300` fails 1,439 and 223 in seeds 1 and 2, against 1,441 and 240. We have no run that shows this change's gain alone. In those two the whole crowd's median is level, since two thirds of it come before the overload.
