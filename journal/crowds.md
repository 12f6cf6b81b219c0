# Crowds, floods and retries

**Gone.** [One pool](session-pool.md) replaced it.

## Problem

Four findings had one cause: nothing limited the work that readers in trouble could make.

- One reader that stalled 8,192 downloads took its holder to 1.0 GiB, or 1.6 GiB with a folder.
- A full table of 8,192 streams let nobody in until some were 10 s old.
- An owner that returned to 1,800 waiting readers finished almost no page for 30 s. Each reader raced up to five hellos, each hello got its own
  copy of the page, and the first 5 KiB of every copy went ahead of the rest of any.
- Each waiting stream sent three hellos every 3 s. On a starved machine, and in a split of 9,000 routers, those took most of the CPU.

[sessions.md](../docs/protocol/sessions.md#a-crowded-holder) has the rules that came of it, and [crowds.md](figures/crowds.md) the figures for floods.

## Admission

Smaller buffers alone cannot work: a stream's goroutines, socket and copy buffer cost 30 to 70 KiB before it holds a byte. Eviction alone would
reset most of an honest crowd. So streams wait in a lobby, at 4 KiB each. The holder replies first, which stops the reader's races.

The trials below have 120 routers and an owner of 300 blocks on 25 Mbit/s, who returns to 1,800 readers while 30 more come each second.
Waits are of the 1,200 pages asked for after the return, on two graphs. The rows were measured as the code grew, so they differ in details.

| Pages on their way | Order of the lobby | Median, s | Slowest 1%, s |
| --- | --- | --- | --- |
| Any number (fe2df98) | None | 22.0, 22.2 | 36.0, 43.9 |
| 256, each for 5 s at most | Newest first, every fourth the oldest | 7.2, 14.9 | 41.5, 49.3 |
| 128, likewise | The same | 2.2, 8.7 | 40.9, 53.4 |
| 128, for 10 s | The same | 2.2, 8.8 | 40.6, failed |
| 6 MiB, fading over 10 s | The same | 2.7, 10.5 | 41.7, 54.7 |
| **The same** | **Newest and oldest in turn** | **3.1, 7.6** | **36.3, 49.5** |
| The same | Oldest first | 15.7, 42.0 | 24.6, 49.0 |

The line then carries 53 pages a second, which is all that it can, so no order makes the tail short. Oldest first has the best tail, but every
page is late for as long as an overload lasts, and after a flood a newcomer waits behind all of it.

A holder cannot tell a full line from readers that never acknowledge, so a page must stop counting some time. That makes a rate at which a flood fills
the allowance: about 10 Mbit/s of pages, or half of what the line has lately carried. The first version (76fe7a0) counted pages and not their bytes, so
26 tiny answers a second would have done.

On three graphs of 400 routers, with the owner away for 90 s, pages that failed went from 1,115, 0 and 14 of 2,100 to none (fe2df98 against b479e17). The most
queued at one router went from 75 MiB to 7, and the slowest 1% took 44 to 47 s.

**The full `lanternwick-big-owner` was worse in the simulator:** at b479e17, 626 of 1,950 pages failed, against none at ef9e484. In that run the owner's two legs together
finished only about 13 pages a second, where 30 were asked for, and its queue was already growing before it left. The lobby is not to blame. At a1bcbe4, with the same seed and so the same guards, 628 failed with it and
1,236 with its limits lifted, when hardly a page finished after the return. So the earlier run must have drawn wider ways to its guards. A separate allowance for each guard's leg was tried, in case a narrow leg kept the other empty. It finished
fewer pages (1,224 fetches in the first 170 s, against 1,382) and queued 43 MiB against 16, so it was dropped.

## Eviction

Readers have no names. The herald that they come by is the only thing to be fair between, and a reader can reach every herald by detours. So a flood
that fills the line or the CPU at all of them still gets its share. Only a proof of work would change that; it was not tried.

Three things were wrong at first, and the last two showed only with real processes:

- **Eviction fed the overload.** At a block with 700 downloads waiting for its line, evicted readers started again at once, and their new first
  80 KiB went ahead of others. The slowest 1% of pages went from 0.95 s to 15.8 s. With the reset behind the bytes on their way it is 1.4 s. Those bytes are limited to
  16 MiB; with 8 it was 2.8 s.
- **Readers in the lobby were evicted for making no progress.** In one run 29 of 55 pages failed.
- **A page on a connection that stays open** is acknowledged only after 4 s, so the allowance let few through. A busy holder now asks.

The kernel had more than the router: 620 stalled visitors left 2.1 GiB in the service's send buffers, as loopback has segments of 64 KiB. With segments of 4 KiB it
is 0.7 GiB. Segments of 1,400 bytes and a receive buffer of 32 KiB gave 0.55, but with retransmissions.

## Retries

A stream cannot tell a dead way from an overloaded one, but a router can see whether its retries help. They share a budget that answers refill. A budget
for each block would not have helped in the split, where a router's readers waited for different blocks. In `TestWaitingStreamsShareABudgetAndAllComeBack`,
100 streams sent 4,000 hellos in 40 s, and now send under 700. The first budget was too tight for getting round routers that drop traffic;
469e3c0 refunds a race that is won quickly.

## A dead holder

When one of two holders dies, its readers hear "another holder's" from the other. That says nothing about whether the first is dead or cut off.

| Option | Verdict |
| --- | --- |
| Reset after some seconds | Breaks connections that an outage of the holder's link would only have delayed |
| Reset only a short `GET` | The same, for fewer. Not built |
| Hold a page back until it is whole | Delays every page on a connection that stays open. Not built |
| **Ask the other holder too, and go on there if the bytes so far are the same** | Loses nothing: the program reads exactly one holder's answer, but for its `Date` |

In `TestSecondHolderFinishesADownloadOfTheSameFile` a 2 MiB download ends 5.7 s after it began. An answer that names its holder, as the lab's do, still waits up to three minutes
once a byte of it has been read.
