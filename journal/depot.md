# A depot at the guard

**Problem.** Every byte of a site crosses one leg. By a fluid model of the main workload, 95% of failed downloads waited there, and 63% were at the three busiest owners.
Wider legs [name more owners](crowded-sites.md), so fewer bytes must cross it. [Shelves](shelves.md) did that for repeated answers. But they filled by reading, so [any reader could tell what others had read](bugs/shelves-show-what-others-read.md), and they added a round trip.

**Decision.** With `--depot`, a holder leaves its documents with the guard that it has already, in a fixed order. [The protocol](../docs/protocol/sessions.md#the-depot) has the mechanism.
It is off by default, since a guard that has a link can tell which pages are read. We found no depot that hides that: the guard must be told which stored piece to send, and hiding even that takes private information retrieval over all that it keeps, for each piece.

A depot at the guard alone served a crowd far worse than shelves, so those stayed for a while. They were deleted once the guard left [copies with the heralds](copies-at-heralds.md).
A site that used shelves gets no depot by an upgrade, since a depot shows strangers other things than shelves did.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When it fills | From when its owner chooses it | Once the site is busy, which suits a default. It would make the depot depend on reading after all, and leave it empty just when a crowd comes |
| For what | One site | The whole router, as with shelves. Its quiet sites would be uploaded too |
| In which order | Smallest first | By age, which a program does not tell |
| How an answer is matched | Each piece by its bytes, its place and its document's size | By name, as in the prototype, which could serve an old version. Now a stale depot costs only time, and nothing has to be dropped in a hurry |
| A program's documents | Its front page and `/sitemap.xml` | Following its links, which might set off what a `GET` should not |
| Keys | Derived from the content and the holder's secret, so a holder that restarts sends nothing again | Random ones, which must be stored |
| Filler | The guard makes it from the mask | Stored with the piece, which fixes the length of the head. Sent by the holder, it would be 22% of a page's bytes on the leg |
| Records | 3 KiB | 2 KiB, as in a session. A piece and its notice then take more than in full, so the lengths could not be equal |
| The guard's copy | Files under a key that ends with the router, and a fixed 15 ms before each piece leaves | Memory, of which 128 MiB is too much to ask of every volunteer |
| Bounds | 1 GiB of disk, in equal shares among at most 32 sites. Pieces on their way take at most 49 MiB of memory. A holder sends at most 1 GiB a day for a site | |

A parcel of [a page and its parts](parts-come-along.md) differs from reader to reader, so a site with a depot sends them apart. That costs its browsers a round trip.

## A crowd of 100 pages a second

All figures from here on are of a depot at the guard alone. [Those with copies](copies-at-heralds.md) are better.

One site on 10 Mbit/s among 600 simulated routers has 50 pages of 50 KiB. The load rises for 20 s and stays for 20, and the deadline is 20 s. Uplinks are shared, and pages take one round trip. Each seed also generates its mesh, and has about 3,000 pages.
A cell has the pages that failed, and the slowest 1% in seconds. No run had a wrong byte.

| With tunnels | Seed 71 | 72 | 73 |
| --- | --- | --- | --- |
| Defaults | 2,117; never | 2,099; never | 2,775; never |
| Shelves | 0; 2.4 | 0; 2.4 | 0; 10.5 |
| Depot | 9; 14.6 | 0; 1.1 | 701; never |
| Depot, emptied at the peak | 28; 19.8 | 0; 3.5 | 1,414; never |

| With ideal links | 71 | 72 | 73 | 74 | 75 | 76 | 77 | 78 | 79 | 80 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Shelves | 0; 1.9 | 0; 2.3 | 0; 6.1 | 0; 2.1 | 0; 2.3 | 0; 2.9 | 0; 3.0 | 0; 2.6 | 0; 2.3 | 0; 3.1 |
| Depot and [wide leg](wide-leg.md) | 292 | 103 | 0; 10.4 | 1,117 | 118 | 31 | 0; 4.4 | 9; 17.7 | 0; 4.9 | 179 |
| Those, and the guard draws its first hop | 13; 17.3 | 0; 1.5 | 0; 10.4 | 1,152 | 47 | 30; 19.7 | 1; 10.8 | 0; 2.3 | 105 | 182 |
| Depot and wide leg, with shelves while pages are late | 0; 11.6 | 0; 18.8 | 0; 4.1 | 0; 8.6 | 0; 11.9 | 0; 5.8 | 0; 4.4 | 0; 9.2 | 0; 4.9 | 12; 13.9 |

With tunnels, a depot and a wide leg gave 39; never, 0; 1.4 and 792; never. That was an early build, whose search counted the owner's own line, and so could not succeed.

**The target, that none fails and 99% come in 3 s, was missed.** The leg is no longer the bottleneck. The crowd's 53 Mbit/s now leave one router, and its shortest paths put a large part of them through some router of 4 or 10 Mbit/s, one to four hops on.
In seed 74 the guard itself had 25 Mbit/s. Shelves send from many doors, and move readers off one that is slow.
In the third row, the guard drew for each answer among all friends whose route was at most 16 longer and did not lead back. The paths soon meet again at the same narrow routers, so that was not kept.
In the last row, pages went back to the depot after each spell, and were late again.

**Wrong guess.** The prototype had failed no page on three meshes, and we took that to mean that shelves could go. Each of its links had the router's whole uplink.

## Other loads

Each is one simulation with ideal links and `--advised`. Depots were full when the load began.

| Load | Result | Without a depot |
| --- | --- | --- |
| `lottery` among 9,000, seed 71, shared uplinks, 200 documents, one round trip, and no wide leg | None of 18,400 pages failed. The slowest 1% took 1.23 s, and **1.37 s at the worst of 40 sites** | [With seed 1 and two round trips](members-homes.md), 1,069 failed, and 11 sites took over 7 s |
| `crowd-300` until 180 s, seed 72, 1,000 documents | None of the crowd's 8,359 scored pages failed, and the slowest 1% took 3.5 s. The longest silence after a kill was 6.6 s. Four of 54 downloads of 5 MiB failed | Shelves took [4.1 to 5.1 s](shelves.md) on other seeds |
| The same, seed 71 | **107 of 10,562 fetches failed,** scored or not, where seed 72 had 11. The report was lost, so we do not know whether a promise broke | |
| `busy` among 9,000 | Not measured. The run needed over 11 GiB after 20 s of its load, and was stopped | |

With the defaults, 40 s of `medium` gave the same count of packets before and after, 4,674,842. That took three tries, since even a read of no bytes moves a flow's window.

The audit's plan `crowds` now has depots in place of shelves, and was first called `depots`. It ran once, with seed 71, on routers that waited 14 times as long for a processor as they ran, so its times prove little.
**`answered` failed, for 1,017 of 2,725 requests,** most of them while routers were failing. Every other check held. In the last 30 s each site served 15 pages a second on 2 Mbit/s, with a median of about 0.9 s.
A revocation empties a depot, as a new guard does, and the plan has both under load. We did not find out how much of the failure is that.

## Leaks

Each figure is the percentage named by the best analysis, with seed 1 among 1,000 routers, and `--depots`.

| Study | Observers name | [0.6.0](leaks-0.6.md) | With depots |
| --- | --- | --- | --- |
| N, with `--shared 50` and a warm-up of 40 s | A crowded owner | 4.6 | 4.6 (3.3 to 6.3) |
| H, with `--shared 100` | An owner, by watching real readers | 0.25 | 0.12 (0.06 to 0.27) |
| | What a friend reads: by sizes; pooled | 8.9; 26.5 | 9.1; 25.8 |

A and J were not run. No analysis uses what a guard is ordered to send.

## What was wrong at first

- A piece was written as far as its flow had room, and the last 352 bytes waited for a wake that was never asked for. Other flows' wakes hid that, until a test had only full pieces. A piece is now written whole.
- A test of whole routers timed a crowd, and failed 3 runs of 10. All answers had come from the depot, but the owner's narrow line was also carrying pages for others. It now counts pieces.

## Not done

- A range, an answer over 32 MiB and one with no stated length always go in full.
- A guard whose disk takes over 15 ms shows by its timing whether a piece was in its system's cache.
- Made-up guests can take a guard's 32 places before a site does, or shrink its share to 32 MiB. That costs only time, and `status` says so if the guard refuses.
- An entry can tell from the lengths of records that an answer comes from a depot.
- The first hop sees an upload after each change to the site. No study measures what that shows.
