# full-relay-has-pages-sent-again

State: fixed. Rank 2. Harm: availability.

When over 500 pages waited for one narrow relay, as after an outage, their readers asked again and again, and fewer pages got through.

**Found by.** A model's trial of a returning owner, in the simulator.

**How it showed.** Among 60 routers, a site was asked for 15 pages a second, was off for a minute, and came back. Many of its readers lay behind one link of 4 Mbit/s, beyond its guard. The mesh then sent 2.3 MB for each page, where the same mesh sent 0.9 if only the leg was narrow.

**Cause.** A relay that holds 32 MiB closes some flows. Each reader resumed at once, its holder sent the page again, and the relay closed another. An answered hello ends a stream's backing off.

**Fix.** From the third such break in a row, a stream waits for half as long as the breaks have lasted, and at most 8 s. Only flows that broke amid a record count, so an idle connection still resumes at once.

| One run each | Failed of 600 pages | Median, s | Bytes on links for each page |
| --- | --- | --- | --- |
| Before | 78 | 28.7 | 2.34 MB |
| Every break counts | 50 | 22.1 | 1.81 MB |
| **Only breaks amid a record** | 49 | 22.6 | 1.82 MB |

**Cost.** A reader gets round a router that keeps cutting its pages off a few seconds later. The pages that such a link cannot carry are still [late, and not refused](crowds-plan-fails.md).

**Test.** `session.TestAPageThatAFullRelayKeepsDroppingAsksEverLessOften`, which sends 400 hellos in a minute without the fix.
