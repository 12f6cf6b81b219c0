# Holding routes down while the processor is late

When many routers leave at once, those that share processors fall behind, and take dead routes whose retractions are still on the way.
The hold-down followed friends' last answers, which date from before the storm. So a round trip now counts as at least eight times the recent lateness of the router's own ticks.

In virtual time, 45 of 300 routers with 60 doors die together, and each router's ticks are late by up to 200 ms.

| Seed | Updates without | With | The last update, s: without | With |
| --- | --- | --- | --- | --- |
| 11 | 68,040 | 34,354 | 5 | 9.5 |
| 12 | 85,927 | 66,491 | 5.5 | 12 |
| 13 | 48,710 | 32,257 | 5.5 | 9.5 |

That is a third fewer updates, and a repair that takes twice as long. This model charges nothing for an update, so it shows none of the time that fewer of them save.
An earlier trial of the same rule among 300 real routers on one core saved 16 to 66% in four pairs of runs. It could not be repeated, since the machine was saturated by other work.

That trial's mean of the lateness changed only on a tick, and an idle table has none. One pause could then have lengthened a repair hours later. So the mean also halves in each idle second, and a repair that waits for it looks again every second.

Whether links are given up without a fault when 45 of 600 real routers leave has not been measured.

## Two trials beside it

**A control beside the first hello** starts the inquiry into an entry a timeout sooner. It costs one control in 30 s while a router reads. Among 300 simulated routers, of which 15 play `drop-entry`, no page failed either way.

| Seed | Slowest 1% without, s | With | With no dropper: without; with |
| --- | --- | --- | --- |
| 1 | 7.65 | 6.10 | 1.52; 1.52 |
| 2 | 7.20 | 5.36 | 1.49; 1.49 |
| 3 | 7.97 | 6.59 | 1.47; 1.47 |

It is not built in yet. Two seeded tests of crowds then fail narrowly, although ten and five other seeds show no loss, and no leak study has been played with it.

**Drawing the first hop evenly among friends** keeps a friend from gaining that place by minting doors. These are three meshes of 1,000 simulated routers with ideal links, and about 4,900 pages each.

| Mesh | Median, ms: as now; evenly | Slowest 1% |
| --- | --- | --- |
| 41 | 1,334; 1,377 | 1,818; 1,849 |
| 42 | 1,450; 1,469 | 1,861; 1,892 |
| 43 | 1,411; 1,476 | 1,800; 1,953 |

So it costs 3% of the median and 4% of the slowest 1%. It is not built in. It changes every mesh's draws, and five seeded tests of `core/node` then fail. In one, pages leave by a friend who is not allowed, and that must be understood first.
