# big-owner-returns-to-a-backlog

State: fixed. Rank 2. Harm: availability.

When a much-read router comes back after a minute or more, the readers who were waiting can swamp its one path into the mesh. Many of its pages are then late or fail, until the backlog has cleared.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** With 9,000 real routers of 0.3.0, an owner of 300 blocks lost 653 of 2,073 pages after its return, and other sites' fetches were silent for 32.2 s. We played [the copy with 300 routers](../dead-owners.md) for 150 s, with pages only. The owner is dead from 20 to 110 s, and is asked for 30 pages a second, which is 12 Mbit/s. Each row is one run.

| Routers | The owner's pages that failed | Other pages that failed | Longest silence of other fetches |
| --- | --- | --- | --- |
| Simulated at 9ba3d34 | 0 of 1,200 | 0 of 2,247 | 1.5 s |
| The same, with the owner's links cut to 10 Mbit/s | 13 | 0 | 1.6 s |
| Real at 84ca998, on five saturated cores | **742** | 0 | 7.7 s |

So the stall of other sites did not show again. The owner's failures did, and the simulator understates them.

**Cause.** In the real run the owner's leg went through a friend with 10 Mbit/s, as it had at full size. That is [less than its readers ask](crowd-exceeds-one-leg.md), but the loss was far greater than the shortfall. In the 40 s after its return 96 pages arrived, where the link had room for about 900. The report blames a slow tunnel between the owner and that friend, and only 38% of the bytes on the busiest link were useful.

The same collapse shows in virtual time on links of 1 Mbit/s. A waiting reader retries, each new flow sends its first 5 KiB ahead of all pages, and those starts fill the link. With some 200 waiting, trickles also come so far apart that readers take them for silence, and retry more.

**Fix.** The backlog now [waits at the holder, behind fresh pages](../admission.md), and the leg carries only what it can finish. Readers who ask for more than the leg carries are [another matter](crowd-exceeds-one-leg.md).

An earlier fix stays, for links that many owners fill: a [swamped link](../../docs/protocol/routing.md) halves that head start, and spreads its trickles more thinly. Pages finish again, but a backlog still takes its time. The table has the pages finished in 80 s, of about 190 that fit.
The first figure is with the owner's links slow, and the second with its friends' other links slow too. It was not played again with real routers.

| Rule on a swamped link | 2 new pages a second | 3 a second |
| --- | --- | --- |
| None | 25, 39 | 12, 6 |
| Thin trickles | 83, 63 | 29, 13 |
| A head start of 512 bytes | 104, 99 | 86, 41 |
| Both | 119, 103 | 130, 100 |
| **Thin trickles, and 2.5 KiB** | **107, 94** | **84, 52** |

**Tried and failed.** The head start of 512 bytes finishes most. It was not kept, since a page's header would wait for the page's turn, and its reader could not tell a busy site from a dead one.

Most of the remaining waste is from readers who leave a flow that only trickles, after 8 s and then twice as long each time, and meet the same queue again. The table has the pages finished in 80 s, in three meshes whose owner's friends have 1 Mbit/s.

| A reader leaves a trickling flow | 2 new pages a second | 3 a second |
| --- | --- | --- |
| As now | 96, 130, 98 | 63, 106, 56 |
| After four times as long each time | 111, 142, 107 | 89, 127, 77 |
| Never | 133, 163, 133 | 122, 147, 121 |

Neither was kept. At best half of the new pages come at 3 a second, and those retries are how a reader gets round a router that lets its pages only drip.

**Test.** `slowlines.TestAnOwnerThatReturnsToABacklogServesItsNewReaders` wants each new page within 30 s, where the leg has room. It used to ask for more than the leg carries.
That load is now in `slowlines.TestAnOwnerThatReturnsToAnOverloadFillsItsLegWithFinishedPages`, which wants 70% of the leg. Some of its pages still take over 30 s, which is marked as [another bug](big-owner-backlog.md).
