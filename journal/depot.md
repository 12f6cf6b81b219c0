# A depot at the guard

**Problem.** Every byte of a site crosses one leg. By a fluid model of the main workload, 95% of failed downloads waited there, and 63% were at the three busiest owners.
Wider legs [name more owners](crowded-sites.md), so fewer bytes must cross it. [Shelves](shelves.md) do that for repeated answers. But they fill by reading, so [any reader can tell what others have read](bugs/shelves-show-what-others-read.md), and they add a round trip.

**Decision.** With `--depot`, a holder leaves its documents with the guard that it has already, in a fixed order. [The protocol](../docs/protocol/sessions.md#the-depot) has the mechanism.
It is off by default, since a guard that has a link can tell which pages are read. We found no depot that hides that: the guard must be told which stored piece to send, and hiding even that takes private information retrieval over all that it keeps, for each piece.

**We meant to delete shelves, and did not.** The commit "depot: leave a busy site's documents with its guard, in place of shelves" deletes them, with a migration of the setting. The commit "shelf: keep shelves beside the depot" brings them back, for the reason under *A crowd of 100 pages a second*.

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

A parcel of [a page and its parts](parts-come-along.md) differs from reader to reader, so a site with a depot or shelves sends them apart. That costs its browsers a round trip.

## A crowd of 100 pages a second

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

**The target, that none fails and 99% come in 3 s, is missed.** The leg is no longer the bottleneck. The crowd's 53 Mbit/s now leave one router, and its shortest paths put a large part of them through some router of 4 or 10 Mbit/s, one to four hops on.
In seed 74 the guard itself had 25 Mbit/s. Shelves send from many doors, and move readers off one that is slow.
In the last row, the guard drew for each answer among all friends whose route was at most 16 longer and did not lead back. The paths soon meet again at the same narrow routers, so that was not kept.

**Wrong guess.** The prototype had failed no page on three meshes, and we took that to mean that shelves could go. Each of its links had the router's whole uplink.

## What was wrong at first

- A piece was written as far as its flow had room, and the last 352 bytes waited for a wake that was never asked for. Other flows' wakes hid that, until a test had only full pieces. A piece is now written whole.

## Not done

- A range, an answer over 32 MiB and one with no stated length always go in full.
- A guard whose disk takes over 15 ms shows by its timing whether a piece was in its system's cache.
- Made-up guests can take a guard's 32 places before a site does, or shrink its share to 32 MiB. That costs only time, and `status` says so if the guard refuses.
- An entry can tell from the lengths of records that an answer comes from a depot.
- The first hop sees an upload after each change to the site. No study measures what that shows.
