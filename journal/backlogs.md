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

## The end of an outage

The audit then found requests that waited 39 s after an outage of 17, while fresh ones took a second. The outage had cut their window to 2, uneven answers kept it there, and each stream slept out its own back-off.
The first answer after 3 s of failed hellos now opens the window to 16 and wakes the link's streams. In the test's rig, 10 of 60 streams had an answer 5 s later, and now all have.
Only streams whose last hello is older than the answered one are woken, or a slow mesh would get a further hello for each picture of a page. With this change the overload above ran at 76% of capacity, and none of 1,626 pages failed after it.

## A window that stayed at 2

Another run of `return` had 42 of 775 requests late or refused. A third of one reader's hellos were lost, the rest were slower than its quickest, and its window stayed at 2 for 47 s. That was the fifth fault with this one root, so the floor itself had to rise.

| Floor while answers come | The test's 120 requests | Capacity in the overload | Failed 30 s after it |
| --- | --- | --- | --- |
| 2 for each link | Not all answered in 26 s | 76% | 0 |
| 12 for each link | All answered | **19%** | **361 of 1,897** |
| **12 for the router, shared by its links that have a backlog** | All answered | 72% | 0 of 1,162 |

Six sites and sixteen readers make 96 windows, and 12 for each was six seconds of work.

## What an overload still costs

Pages were finished at 27 to 79% of capacity in each 10 s of the overload, and at 60 and 71% over the whole minute. The target is 80%. A profile of the core shows where the rest goes: 11% is the proxy's HTTP server and 8 to 10% the collector.
Two connections are accepted, parsed and refused for each one that is served, on the same core.

## The order at a crowded holder

A holder served its fresh visitors oldest first, also in an overload that lasted, and called no overload lasting for its first 16 s.
An owner on a line of 10 Mbit/s came back after a minute to 1,600 waiting readers, and 30 more came each second. Its line carried 21 pages a second. These are the 1,950 pages that were asked for after its return, in one simulated run each:

| Order | Failed | Median | The pages of the last 40 s, median |
| --- | --- | --- | --- |
| Oldest first (0.3.0) | 288 | 5.4 s | 5.3 s |
| Newest first, once the queue has stood for 16 s | 343 | 5.4 s | 3.5 s |
| **And at once if the queue would fill the line eight times** | 143 | 3.6 s | 3.5 s |

We landed the second before measuring it, and it gained nothing overall. The pages of the first 16 s fell behind one by one, and were then buried in the middle of the backlog.
The third serves no more pages than the others. It spends the line on readers who will still be there, and the ones that fail are more often those from before the return.

## The overload is not mended

On the last commit (a95b014), the overload above ended in a collapse: 643 of 1,903 pages failed 30 s after it. Single runs had hidden that this happens now and then. We then ran several at once, with two or three cores each:

| Build | Runs with failed pages 30 s after | Capacity that the runs measured, pages a second |
| --- | --- | --- |
| a95b014, the first run | 1 of 1 | 212 |
| a95b014 | 0 of 5 | 122 to 149 |
| No opening to 16 after an outage, and a shared floor of 16 | 1 of 5 | 113 to 164 |
| That, and the admission counts a connection for 12 s, not 4 | 0 of 5 | 133 to 140 |
| A floor only for a link that alone has a backlog | 2 of 6 | 166 to 199 |

We had guessed that the floor fed the overload, and the last row says that it is not the whole cause. None of these was kept, since the runs cannot tell them apart.
The runs that measured more capacity, and so offered more, failed more often. Whether the later start of refusals, at 12 s, has made this worse than in 0.3.0 is not known.
