# One guard for a busy site, and what that costs

**Partly gone:** `--all-guards`, which [a wide leg](wide-leg.md) has replaced.

**Problem.** 0.2 gave a busy owner up to four guards, and four legs to each. Few routers could have drawn the same four. At 9,000 routers, observers named 15.6% of busy owners, against 4.4% of the others, and any reader could make an owner busy.
But one leg is only as wide as its narrowest router, and 43% of routers have 10 Mbit/s or less. The pages of Lanternwick's most read site alone are 9 Mbit/s.

## Options

A static model gave the chance that a busy owner's leg is wider than 10 Mbit/s, over the doors that it might draw:

| Owner | One guard | The wider of two behind the first hop | Every feasible path to one guard |
| --- | --- | --- | --- |
| Lanternwick's busiest | 86% | 94% | 93% |
| Its second | 62% | 78% | 76% |
| Its third | 75% | 90% | 79% |
| The holder that is left in `crowd-300` | 40% | 56% | 60% |

- **More legs to one guard.** We expected the feasible paths to fan out. They have only about one router more than the best path, so this gains no more than choosing, and load would decide who sees the owner's traffic. Removed.
- **Draw among wide routes only.** A model of that draw names 7.6% of owners then, which is over the limit of 6%. Choosing between the two first hops is the same thing. Not built.
- **The wider of two, once, at every router (chosen).** Busy owners are then named 5.3% of the time. Timing a page through each leg would have been noisy, since new tunnels start slowly. A width in the Open would tell a friend whether its sender began the flow.
  So the door sends a width back, and each router lowers it to its own uplink. That says only what lies ahead.
- **Let answers go round queues.** A guard's flow to an entry takes the `clear` path, which avoids a friend for whom pages wait.
- **`--all-guards`, for one block, off by default.** The block has tethers at the guards that carry most with equal shares, of the three that every router has, and heralds spread readers over them as over holders.

## What each gains

`hot-owners-300`, the slowest 1% of the busy sites' pages in seconds, seeds 1 to 4, at 9a11004:

| Build | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| As released | 0.94 | 3.7 | 0.86 | 0.98 |
| Without the choice of the wider | 0.94 | 3.5 | 0.86 | 0.96 |
| Without `clear` | 0.96 | 4.0 | 0.90 | 0.98 |

Neither shows here. The choice swapped the guards of only one router in twenty, since the owner's own line or its first hop is usually the narrowest, and it changed nothing for the busiest site in these seeds.
Its gain is the static model's, and was not confirmed by a run. Tracing this found that a router whose first guard was drawn alone made no choice at all, which was mended (da8f27f).

`crowd-300` asks one site for 27 Mbit/s of pages, and one of its two holders dies. [The manual](figures/crowds.md) has five seeds. Where the leg that is left has 10 Mbit/s, a third of the pages fit, the link is 83 to 92% useful,
and the others wait until their deadline. 0.2 took 2.8 to 7.9 s on this graph, and up to 52 s on like ones. **So this is a loss, and it is the price of the limit on naming.** With `--all-guards` no page failed, but two seeds still had a tail of over 20 s.
We suppose that their two guards behind the first hop share the narrow router, since the choice takes their widths to be independent.

A holder with a narrow leg also kept too many visitors while the other had room, because it said "busy" only once its own queue was a round trip long, and by then its line held as much again.
Saying it at a quarter of that took the slowest 1% of the crowd's first 30 s from 5.5 s to 4.3. Halving the line's allowance too gave 4.1 s, and was not kept, since it would turn away a page's 50 pictures.

## Telling the member

`doctor` called a site crowded once 16 streams had fallen behind. One reader's 50 pictures on a line of 4 Mbit/s did that, and a second holder is no help to that reader.
A holder cannot see which link is the narrow one. It does see each stream's entry and link, so streams that share both now count for six at most, and it takes three readers.
We did not use time instead, since one reader's mirror on a slow line stays behind for hours. The price is that a site gets no advice if one or two readers alone fill its path,
or if it is public and the mesh is so small that all readers have the same entry.

## Another search for a wider leg

`crowd-300` and the big owner both fail on a leg that is too narrow, so we looked again for a default that is wider and names no more owners. The static model gives, for `lanternwick-steady` and the mean of three draws, or of six in the last three rows,
how many routers with 50 Mbit/s or more get a leg of 25 or more. It names owners by the best possible guess, which gives 5.7% for today's design where the simulator's observers reach 4.2%.

| Design | Legs of 25 Mbit/s | Owners named | Pages: median, 99% | Delivered |
| --- | --- | --- | --- | --- |
| Today's: the wider of two | 60% | 5.7% | 921, 1,186 ms | 97.1% |
| The widest of three | 64% | **6.04%** | 920, 1,185 | 97.2% |
| The widest of four | 66% | **6.3%** | 920, 1,186 | 98.0% |
| A first hop of 25 Mbit/s or more | 70% | **8.0%** | 919, 1,186 | 97.1% |
| Legs take the widest feasible friend at each hop | 62% | 5.8%, and **6.3%** of readers | 921, 1,184 | 97.3% |
| Legs have a metric of their own | 68% | **6.02%** | 922, 1,188 | 97.6% |
| Links under 20 Mbit/s cost 24 ms more | 77% | 5.8% | **942, 1,236** | 95.9% |
| They cost 64 ms more | 87% | **6.2%** | **988, 1,313** | 93.3% |
| Today's again | 60% | 5.7% | 919, 1,187 | 96.5% |
| They cost 8 ms more | 67% | 5.7% | 924, 1,199 | 96.6% |
| Links under 5 Mbit/s cost 80 ms more | 60% | 5.7% | 920, 1,187 | 96.5% |

Every way to choose a wide leg leaves fewer routers that could have chosen it. Every way to steer routes round narrow routers makes paths longer, and so fills more links. And `crowd-300` needs a leg of 50 Mbit/s, which no design gave to more than 9% of wide routers.
None was built. A site that needs more than one leg needs another holder.

## Slower downloads than 0.2's

With 600 real routers, 0.3's downloads [were slower than 0.2's](figures/releases.md), and we had only supposed that the single guard was why. The simulator played two of those workloads, with 0.2 and with 4bccf13:

| Seed | Build | 1 MiB: failed, median | 5 MiB: failed, median | 5 MiB from all but the 30 busiest blocks: median |
| --- | --- | --- | --- | --- |
| 8301 | 0.2 | 0 of 441, 2.2 s | 7 of 61, 8.7 s | 8.3 s |
| | One guard | 1, 2.4 s | 4, 9.3 s | 8.9 s |
| | `--all-guards` | 0, 2.2 s | 0, 8.4 s | |
| 8302 | 0.2 | 26 of 422, 2.7 s | 16 of 74, 9.1 s | 8.2 s |
| | One guard | 61, 2.7 s | 21, 12.7 s | 8.5 s |
| | `--all-guards` | 0, 2.1 s | 9, 12.3 s | |

With more guards, fewer downloads fail than in 0.2, and with one, quiet blocks are nearly level with it. So the failures are the guard's price. The median of 5 MiB in seed 8302 is not, or not only: it stays at 12.3 s.
Links now send 1 MiB before 5 MiB, which may be why, and we did not test that.
