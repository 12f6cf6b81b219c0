# Three rules for calm pages

**Problem.** With nothing failing and no link full, the slowest 1% of pages took 1.27 s at 9,000 routers. A model put that tail down to three things: doors at the edge of the mesh,
whose guests padded to as much as 400 ms; doors on routers with few friends; and routes that went a long way round narrow lines.

Each rule was built alone on b888efe, and all three together. These are single runs of `sim workloads/lanternwick-steady.json.gz --observe=false --warmup 20s --until 90s`,
with real tunnels and all sizes. They score 66,900 pages and 10,472 documents of 1 MiB, and end before the churn begins.

| Build | Pages: median, 99%, 99.9% (ms) | 1 MiB failed | Gbit/s of 2.01 |
| --- | --- | --- | --- |
| b888efe | 930, 1,271, 1,415 | 73 | 1.97 |
| One radius of 180 ms (644bfbf) | 952, 1,234, 1,378 | 66 | 1.97 |
| Half the penalty for narrow links (77083de) | 890, 1,218, 1,386 | 33 | 1.98 |
| Doors on wide routers with five friends (b4c1a48) | 876, 1,193, 1,346 | 23 | 1.98 |
| **All three** | **925, 1,196, 1,314** | **33** | **1.98** |

The last two rules each shorten the old radius, which was measured in metrics, and much of their gain at the median is that lost padding: the model's median radius falls from 184 ms to 128.
The fixed radius puts it back. With all three, fetching named 4.3% of owners (3.8 to 4.9) and a site 4.6% of readers (3.9 to 5.4), against 4.4% and 4.5% before.
So together they gain 75 ms at the slowest 1% for no more leak, and almost nothing at the median. We did not measure the leak of each alone. In the model a radius of 160 ms gains 30 ms more, but passes the limits on the split's graph.

**Small meshes.** The radius was first scaled down by the door's median distance. That left 300 routers padding nearly as much as 9,000, and a real run of `medium` lost 100 ms at the median.
It now stops at the nearest tenth of doors (c4ac4f5), which is close to the old rule in a small mesh and beyond 180 ms in a large one.

**Upgrading.** More than half of the old doors have under five friends. Had they closed within a day, every router would have missed a third of the doors that it remembers, and taken itself to be cut off.
So the number of friends only opens a door, and never closes one.

**Not built,** since the model gave them little: routes by delay alone (6 ms), central heralds (17 ms), 32 heralds (33 ms), and warm paths (100 ms, for under a tenth of fetches).
