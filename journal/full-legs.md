# Full legs

A site's one leg can be asked for more than it carries. It should then stay full of finished pages, refuse the rest within 30 s and unread, and be quick soon after the crowd has gone.

## What the runs of 9,000 routers showed

**The resets were refusals.** Of the big owner's 1,041 slowest pages, 1,018 "met a reset". The lab reads by SOCKS, whose client has been told of success by then, so a refusal for an overload can only reset it. The lab asks again after 0.25 s.
The times fit: of the 834 that reached their holder at last, 389 did so after 25 to 35 s and 327 after 55 s or more, which is just after one or two refusals of 27 s. Nothing was broken off. That leg carried about 20 pages a second, and was asked for 30.

**The retries were those of pages that had no way.** In the split, 67,023 pages were asked for while no path joined reader and holder or one of them was off, and there were 623,714 retries. Among 40 routers in virtual time, such a page sends these hellos in a minute.

| Its holder | Hellos |
| --- | --- |
| Is beyond a split, or has just been killed | 15 to 20 |
| Is known to be long away | 6 |
| The least that keeps one hello waiting at the doors, which hold each for 10 s | 8 |

So those pages alone account for retries of that order, and the share of 72% says how much of the mesh was cut off, and not that load feeds on itself. The seven to twelve further hellos look for a dropper, try the fallback heralds, and keep the promise of 30 s for a holder that must catch up.
That is 1.9 to 2.5 times the least. **We did not lower it.** Leaving out the quick hello that follows one to the fallback heralds would save about two, and leave a returning holder unasked for up to 6 s.

## The trial

Twenty routers ran in virtual time, with one seed. A site's links carried 1 or 4 Mbit/s, which is about 2.2 or 8.8 pages a second. Readers came at random for a minute, and then at 0.7 of that rate.
A page is *neither* if it is not whole and not refused within 30 s. The last column is the median of the pages that were asked for 30 to 60 s after the crowd. In no run did the program read a request in vain.

| Line; overload | Rules | Finished, of what the line carries | Neither | Slowest, s | Later median, s |
| --- | --- | --- | --- | --- | --- |
| 1 Mbit/s; twice | 0.7.0 | 87% | 74 of 264 | 150 | 12.0 |
| | 1 and 2 | 87% | 0 | 29 | 10.5 |
| | and 3 | 87% | 0 | 29 | 3.9 |
| 1 Mbit/s; ten times | 0.7.0 | 74% | 78 of 1,330 | 154 | 3.4 |
| | 1 and 2 | 78% | 0 | 28 | 2.6 |
| | and 3 | 78% | 0 | 28 | 2.0 |
| 4 Mbit/s; twice | 0.7.0 | 87% | 66 of 1,087 | 118 | 1.4 |
| | 1 and 2 | 91% | 0 | 29 | 4.2 |
| | and 3 | 91% | 0 | 28 | 0.6 |
| 4 Mbit/s; ten times | 0.7.0 | 78% | 340 of 5,288 | 117 | 1.0 |
| | 1 and 2 | 80% | 198 | 68 | 0.5 |
| | and 3 | 80% | 196 | 68 | 0.5 |
| | and 4, with the final constants | 83% | 0 | 28 | 0.5 |

1. **The program gets only what the leg soon carries.** Unbegun pages may fill the leg's window three times, which is a few seconds. Before, they could take 4 MiB, which is 21 s of 1 Mbit/s. The rest wait unread, where a refusal costs nothing.
2. **A written answer goes first after 20 s.** By itself this [had failed](bugs/crowd-exceeds-one-leg.md), since so many were written. It was not measured apart from the first rule.
3. **No backlog goes first after an overload.** [That rule](bugs/honest-split-takes-50s.md) saves a burst by making every page wait 12 s until the leg has room. It now rests while visitors are being refused, and for the last comers of an outage that is too long to save.
   After a minute's outage at 0.9 of a line of 4 Mbit/s, the later median fell from 13.0 to 5.0 s.
4. **A visitor that loses its place after 15 s is refused.** It was sent round, and came back too late.
5. **While nobody new comes, the oldest go first.** An older test wants 120 pages of a crowd of 400, and 0.7.0 gave 190 by serving some after 97 s. The first four rules gave 115, and this one 125.

With all five, 600 simulated routers played a split with four busy sites once. No page failed either way. The slowest 1% fell from 21.8 to 13.7 s, and the median rose from 1.3 to 2.2 s.

## What failed

- **Dropping written answers** that cannot leave in time ended nearly all waits too, in a prototype. But the program answered four times as many requests in vain.
- **Four windows, and first after 12 s,** were the constants of the rows without rule 4. Only 137 pages were then quick in a lasting overload, where an older test wants 200.
- **Bounding by a window that has carried nothing** admitted no long poll while a leg was stalled.
- **Bounding only once a waiting answer had left** let 65 pages in while the first window drained, and the last took 38 s. The bound now holds from the leg's first report, or from when a backlog has cut its window. Without the latter, an owner that returned to a backlog took in 45 pages at once, and new ones still took 14 s half a minute later.
- **A deadline at the reader** for streams that wait in its window: 193 were neither, for 196. The wrong guess was that those waited at the reader, and they had lost their places at the holder.
- **Refusing all of an outage's backlog after 27 s.** None was then neither. But the leg stood idle while pages were refused, and finished 81% for 96%.
  And readers who ask again come back as fresh ones: among 60 simulated routers at 0.92 of a leg, the median fell from 13 to 3 s, but the slowest 1% rose from 17 to 53 s.

## Cost, and what is left

On a line of a few Mbit/s, a small answer now waits its turn behind a crowd's pages, where it could overtake them. After an overload, a few more of its last visitors are refused: 133 for 120 in the first case.

A leg that is over nine tenths full still keeps pages at about 13 s for a minute after an outage, and [an outage's backlog](bugs/big-owner-backlog.md) waits a minute for its refusal. [A slow program](bugs/slow-program-takes-in-a-crowd.md) can still be given too much. [A narrow relay beyond the guard](bugs/full-relay-has-pages-sent-again.md) is not seen by the holder at all.
