# deep-folder-stops-a-site

State: fixed. Rank 1. Harm: wrong answer.

A chain of 300 directories kept a site's edits from its second router, so readers got 503 or the earlier text.

**Found by.** An independent test of sizes, by a model.

**Cause.** A scan opened each directory from the top, after looking in each parent for the marks of a router's directory or an inbox. Each of those looks began at the top too. The time thus grew with the cube of the depth.

**Fix.** A walk opens each directory from its parent, and checks only that directory's marks. A request checks the parents in one descent.
A profile then showed a second cube: the search for a name's disk cleaned the whole path once for each parent. It now goes through the disks.

| Depth | Before | With the first change | With both |
| --- | --- | --- | --- |
| 300 | 33 s | 0.17 s | 0.03 s |
| 1,500 | Not run | 15 s | 0.3 s |

These are single runs of `BenchmarkScanOfAChain` on crowded cores.

**Not built.** To remember which directories have been checked. A request can wait for seconds, and a directory may become an inbox meanwhile.

**Cost.** None. A walk closes a directory as it enters the next, so it holds no more descriptors than before.

**Test.** `folder.TestTheWorkOfAScanGrowsOnlyWithTheDepth` and `folder.TestARoutersDirectoryIsLeftOutAtAnyDepth`.
