# big-owner-returns-to-a-backlog

State: open. Rank 2. Harm: availability.

When a much-read router comes back after a minute or more, the readers who were waiting can swamp its one path into the mesh. Most of its pages may then fail for over a minute.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** With 9,000 real routers of 0.3.0, an owner of 300 blocks lost 653 of 2,073 pages after its return, and other sites' fetches were silent for 32.2 s. We played [the copy with 300 routers](../dead-owners.md) for 150 s, with pages only. The owner is dead from 20 to 110 s, and is asked for 30 pages a second, which is 12 Mbit/s. Each row is one run.

| Routers | The owner's pages that failed | Other pages that failed | Longest silence of other fetches |
| --- | --- | --- | --- |
| Simulated at 9ba3d34 | 0 of 1,200 | 0 of 2,247 | 1.5 s |
| The same, with the owner's links cut to 10 Mbit/s | 13 | 0 | 1.6 s |
| Real at 84ca998, on five saturated cores | **742** | 0 | 7.7 s |

So the stall of other sites did not show again. The owner's failures did, and the simulator understates them.

**Cause.** In the real run the owner's leg went through a friend with 10 Mbit/s, as it had at full size. That is [less than its readers ask](crowd-exceeds-one-leg.md), but the loss was far greater than the shortfall. In the 40 s after its return 96 pages arrived, where the link had room for about 900. The report blames a slow tunnel between the owner and that friend, and only 38% of the bytes on the busiest link were useful. Whether the readers' retries or the saturated machine did that was not traced.

**Tried and failed.** No fix was tried.

**Test.** `node.TestAnOwnerThatReturnsToABacklogServesItsNewReaders`, which is expected to fail. It shows late pages at a tenth of the speed, and not the collapse.
