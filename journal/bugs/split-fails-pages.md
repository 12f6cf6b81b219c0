# split-fails-pages

State: not shown. Rank 2. Harm: availability.

When 9,000 real routers of 0.3.0 were split and healed, 3 of 165,140 pages failed, and the slowest 0.1% took 23.7 s.

**Found by.** The project's own measurements of an earlier release.

**Cause.** Readers' retries for sites on the other side, and [routes that were repaired onto stalling lines](../the-split.md). The second was mended for 0.3.1.

**The try.** Two smaller copies were played at 9ba3d34, once each, **in the simulator** and with pages only. 5% of routers flap, and the mesh is in two for 50 s.

    wick-lab generate w.json.gz --split --routers 1500 --load 1 --blocks-each 1 --duration 150s --deadline 60s --observers 0
    wick-lab sim w.json.gz --out out --observe=false --warmup 30s --sizes 51200

| Routers | Load | Pages that failed | Slowest 1% | Slowest 0.1% | Retries | Slowest claim |
| --- | --- | --- | --- | --- | --- | --- |
| 600 | 0.4 | 0 of 1,907 | 3.1 s | 5.7 s | 4,993 | 2.3 s |
| 1,500 | 1 | 0 of 13,262 | 6.1 s | 9.6 s | 29,520 | 48.1 s |

Nothing was misdelivered, no claim was lost or disagreed on, and no loop formed. The claim that took 48 s is [an open bug](saving-a-claim-has-no-bound.md), and 6.1 s misses the target of 4 s.
These runs are too small to see 3 failures in 165,140, and computing takes no time in them. [The full size was not played](full-size-results-are-old.md).
