# A note walks before it spreads

**Problem.** A router that has moved and lost a friend spread a sealed note with exactly five hops. The hops that are left tell each observer its distance from the writer, and several distances
name it. The writer's sites pause at the same moment.

We modelled this on the map of `lanternwick-steady`, whose 437 observers know the map. The writers are one end of 600 links that have no friend in common. Before the change, the observers pick among the routers
that fit all the hops they saw. After it, they are told exactly where the spreading began, or where the walk first met one of them, and pick the likeliest writer. These are figures of the model, not of running routers.

| Design | Writer named | Lost friend reached | Routers that see the note |
| --- | --- | --- | --- |
| Five hops from the writer | 99.8% | 62% | 490 |
| Five hops from one of its friends | 27% | 61% | 450 |
| A walk that goes on 1 time in 2, then six hops | 17% | 70% | 1,130 |
| **3 times in 4, then six hops** (8e2cc46) | **10%** | **65%** | 1,130 |
| The same, then five hops | 10% | 51% | 460 |
| 85 times in 100, then six hops | 10% | 56% | 1,120 |

Longer walks gain nothing more, since they meet more observers on the way. A random number of hops was not built: differences between observers' counts would still point to the middle.

A writer sends three notes for each lost friend, and independent walks would surround it. So each router's choice is a fixed secret function of the friend that the note came from, as in Dandelion++.

**Limits.** Observers still learn that somebody within a few links has moved. One who sends notes of its own can learn the choices on the walks that begin at it; the model leaves that out.
A router on the walk that drops notes stops all of that writer's, until its tunnel goes down.
