# Copies of a depot at the heralds

**Problem.** With [a depot at the guard](depot.md), a site on 10 Mbit/s that was asked for 100 pages a second failed up to 23% of them, where [shelves](shelves.md) failed none. So both mechanisms stood side by side.

**The limit.** A page takes 65 kB with its filler, so the crowd needs 53 Mbit/s. The owner's line carries only hellos, replies and orders, about 1 Mbit/s each way. All the rest left the guard.
A door may have as little as 25 Mbit/s, and its shortest paths meet at routers of 4 or 10. In seed 73, the slowest pages waited for 19 of their 20 s at two such routers.
In `crowd-300`, the slowest 102 pages all waited at one link of 25 Mbit/s, once the second holder's guard had the whole crowd. No choice of paths mends a guard whose own line or friends are too narrow, so the bytes must start from several routers.

**Decision.** The guard leaves the first 16 MiB of a depot with each herald, and a busy holder has each answer go by the way with the least load. Nine routers then send 6 Mbit/s each.
[The protocol](../docs/protocol/sessions.md#the-depot) has the mechanism. It adds no round trip and no new party, and the guard fills copies with the code by which a holder fills a depot. Shelves were deleted.

## What each step gained

The load is that of [the depot's entry](depot.md#a-crowd-of-100-pages-a-second), on other meshes than it had there. Links are ideal, and uplinks shared. A cell has the pages that failed of about 3,000, and the slowest 1% in seconds. Each row builds on the one above.

| Seed | 71 | 72 | 73 | 74 | 76 | 77 | 78 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Shelves, for comparison | 0; 3.1 | 0; 3.1 | 0; 7.9 | 0; 2.6 | 0; 4.0 | 0; 2.8 | 0; 3.3 |
| The guard alone | 0; 3.0 | 4; 13.4 | 135 | 138 | 48 | 360 | 684 |
| Copies that begin with the crowd. The way with the fewest bytes | 0; 3.8 | 55 | 0; 3.6 | 4; 11.1 | 3; 10.4 | 8; 12.0 | 55 |
| Bytes weigh by the square of their wait, also after a rescue has left | 0; 2.6 | 59 | | 0; 3.6 | 0; 3.7 | 0; 3.6 | 10; 12.8 |
| **Copies are filled with the depot** | 0; 1.8 | 0; 1.6 | | 0; 1.6 | 0; 1.7 | 0; 2.1 | 0; 6.5 |
| **A hello whose link is asked for gets a way too** | | 0; 1.9 | 0; 2.0 | | | 0; 2.1 | 0; 2.3 |

- Copies that begin with the crowd would spare quiet sites' heralds. But their 20 MB then cross the very routers that are full. That version differed only in when a copy starts, and was not committed.
- **Wrong guess.** We blamed seed 78 on the threshold and on the lead of the short ways, and four settings of those all gave 6.3 to 6.5 s. A print of the loads showed the straight way growing while it was never chosen: a quarter of the hellos were asked for their link, and had no choice made.
- A guard first sent an answer straight if the herald that was named had died. It then had that herald's share as well as its own. Taking the next herald brought a test's slowest page from 27.6 to 20.5 s.
- With every depot and copy emptied at the peak, seeds 73 and 77 failed none and took 7.2 s, before the last row's mend.

## Fresh seeds

These have real tunnels. No run had a wrong byte.

| Seed | 91 | 92 | 93 | 94 | 95 | 96 |
| --- | --- | --- | --- | --- | --- | --- |
| Shelves | 0; 3.0 | 0; 4.2 | 0; 2.8 | 0; 2.7 | 0; 2.8 | 0; 6.8 |
| The guard alone | | 834 | 0; 1.7 | | | |
| **With copies** | 0; 2.3 | 0; **10.3** | 0; 1.9 | 0; 2.2 | 0; 2.0 | 0; 2.1 |

The median page took 0.9 to 1.5 s, against 1.3 to 1.6 with shelves. **Seed 92 misses the target of 3 s.** Answers in transit overflowed the owner's own shared uplink. The tunnel with its leg then sent next to nothing for 3.5 s, with the line almost idle,
and the backlog took 20 s to clear. That is a matter of how tunnels share an uplink, and was not mended here.

At 300 pages a second, with ideal links and the meshes of seeds 91 and 93, copies failed 18 and 7 of about 9,000 pages. Shelves failed 502 and 972.
All of these runs, and those of `crowd-300`, were made before slot keys were on.

## lottery

The mesh has 1,500 routers, ideal links, shared uplinks and 50 documents a site. Seven sites at 23 pages a second give each router about the load that 40 give 9,000.
A cell has the failed pages, and the slowest 1% of the worst site in seconds, for which the target is 1.6.

| | Seed 91 | 92 | 93 |
| --- | --- | --- | --- |
| Seven sites and 3,220 pages, with the guard alone | 0; 2.2 | 213; never | |
| With copies | 0; 2.6 | 0; 6.5 | 0; 2.6 |
| **With copies, and slot keys as by default** | 0; 1.35 | **3; 5.1** | 0; 1.46 |
| All 40 sites and 18,400 pages, with the guard alone | 4,195 | | |
| With copies | 2,939 | 3,967 | 3,008 |

Only the bold row has slot keys, so most first pages of the others took two round trips. In seed 92, the slow pages waited at one router of 10 Mbit/s. Where the guard alone was enough, copies cost the worst site 0.3 s.
Forty sites ask six times the usual load of so small a mesh, and fill it. `busy` and `hot-split` were not run.

## crowd-300

It is played until 180 s with 1,000 documents, ideal links and `--advised`. A cell has the crowd's failed pages of 8,359, its slowest 1%, and the longest silence after a kill, in seconds.

| | Seed 71 | 91 | 92 | 93 | 71, with shared uplinks |
| --- | --- | --- | --- | --- | --- |
| Shelves | | 0; 5.0; 18 | 0; 5.3; 18 | 0; 4.5; 15 | 2,023; never; **60** |
| The guard alone | 76; 59; **39** | | | | 3,933; never; **60** |
| With copies | 0; 3.7; 15† | 0; 5.2; 20 | 0; 6.8; 20 | 0; 4.2; 7 | 1,860; never; **60**† |

† Before the last row's mend. Seeds 81 and 82 then failed none either, and took 3.9 and 3.5 s.

**With shared uplinks the promise of 30 s is broken, whatever serves the crowd.** The surviving holder's leg crosses a router that other traffic fills, and most failed pages never reached the holder.
[With tolls, and more answers by the herald near each reader](width-together.md#answers-by-the-near-herald), it later held on three seeds.

## The audit

The plan `crowds` now has depots. With the seeds 71 and 9172 it passed every check, and none of 2,795 and 2,733 requests was late, although its routers waited 1.7 times as long for a processor as they ran. Its one earlier run with depots had failed 1,017, at 14 times, and that was not traced.

## What it costs

- Eight more strangers keep up to 16 MiB each, and the guard uploads that. Each copy takes one of a door's 32 places.
- Heralds see when a site changes, which the owner's first hop can match with the upload. One with a link can tell the pages that it sends. Shelves showed the like to up to 256 doors. No leak study was run with copies.
- An answer by a herald makes no shortcut, and its way is longer. So none goes by a herald until there is a crowd.
- A guard keeps a depot for as long as the block's tethers, and not for an hour after its holder has left. Otherwise heralds would see the absence.

## Not done

- Shelves were shown to serve 300 pages a second on real routers, and 800 in the simulator. Copies have nine senders at most, and were tried up to 300 among 600 simulated routers. On real routers they have met only the audit.
- Shelves also took ranges, and any answer that repeated. A depot has only a folder's files, and the pages that a program lists.
- A retry that asks for its reply by the herald gets its bytes from the guard.
