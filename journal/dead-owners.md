# Readers who wait for a dead owner

**Problem.** At full size, a router with 300 blocks was dead for 90 s, and [other people's pages broke promise 3](full-size-0.3.md#a-dead-owners-readers). We had blamed the number of retries, and had them back off.
That was a third of the story. The records showed that the silent fetches all crossed the dead owner's guard or its friends, and reading the code showed why so few hellos could drown it:

- A guard without its guest tells each herald "waiting". The entry then tries the next herald, so **every hello went by all eight**.
- From the third hello on, four detours each did the same. One retry could thus arrive at the guard 40 times.
- Every copy polled for a leg, at its herald and at the guard.

The simulator reproduces the pile-up on 300 routers: `hot-owners-300`'s graph, with 300 more blocks at a router of 100 Mbit/s, and the loads and deaths of `lanternwick-big-owner` but 15 other fetches a second.

## What changed

| Change | Why |
| --- | --- |
| An entry that is told "out of reach" knocks at no more heralds | Each herald has tried every holder, and all the copies meet at one guard. A hostile herald gains nothing, since it could as well say "taken" |
| A reader that has been told so leaves out the wide plans | They look for a way past a dropper, and the notice shows that the way works |
| A held hello is woken by the leg that it waits for | No polling, and it goes on at once |
| An entry says "out of reach" itself once every herald has waited for 2 s | In a split the heralds have lost the guard, so no guard could say it |
| The gap after a closed flow grows to 8 s, and not to 1.5 timeouts | In a split, half of all readers want a block that no herald has. One stream now sends 22 hellos a minute, where it sent 35 |

Seed 1 of the workload above, before and after (the build is a little before a618294):

| Figure | Before | After |
| --- | --- | --- |
| Most flows at one router | 71,673 | 8,600 |
| Most bytes queued at one router | 23 MiB | 4 MiB |
| The owner's pages, slowest 1% | 12.6 s | 3.0 s |
| Other pages, slowest 1% | 1.34 s | 0.80 s |
| Legs condemned | 25 | 0 |
| Retries | 28,002 | 31,532 |

The retries did not fall. What each one costs did. To see each change alone, ten readers a second asked a dead owner for 40 s, with no other load. The figures are millions of packets on all links, idle ones included, at 4bccf13:

| Build | Unlisted blocks | Public blocks |
| --- | --- | --- |
| 0.3.0 | 3.27 | 3.27 |
| All changes | 2.14 | 2.18 |
| All but the entry's stop | 2.46 | 2.96 |
| All but the narrower plans | 2.50 | 2.54 |
| All but the longer gap after a close | 2.14 | 2.18 |

The last does nothing here, as expected: it is for a split. An unlisted block gains less from the stop, because its heralds now [keep "waiting" to themselves](../docs/protocol/hiding.md) once a guard has had the hello.

## What we found on the way

**Waking at once showed a leak.** A held hello now follows the leg's welcome in the same packet. The welcome brings the padding, and the visit was taken before it had been read, so the answer showed the guard how near its guest was.
Polling had only made that rare. The guest now reads the welcome first (8bb1f90).

**The entry's own notice came too early at first.** It went as soon as every herald was waiting, which is also the case for the 300 ms in which a leg is opened again. An old test caught it.

**Silence at an unlisted block's herald would have cost the ring.** After a cut, a block has legs to only one or two of its heralds for some seconds, and entries find those by being told "waiting". So a herald that has no leg at all still says it.

**A straight reply overtook the notice.** An unlisted block's herald tells that a holder is away only just before a reply. The other holder's Elsewhere went straight to the entry and came first, so a page waited 9 s more. It now returns by the herald.

## A page in flight

Thirty-two pages of a crowd were in flight behind a line of 10 Mbit/s when their holder died, and the other holder's answer differed. The graph is `crowd-300`'s, seed 3, where a fetch takes 1.2 s. Times are from the death to the page's last byte.

| Build | Median | Last |
| --- | --- | --- |
| 0.3.0 | 8.8 s | 9.8 s |
| With discreet heralds, whose notice was overtaken | 8.4 s | 16.2 s |
| And the stand-in starts at the first Elsewhere, and the next hello keeps its pick | 7.5 s | 15.2 s |
| And Elsewhere returns by the herald | 7.3 s | 8.8 s |

The target of 6 s is out of reach at this round trip. The guard learns of the death after 2 s, and may say so 2 s later. The notice takes 0.6 s to the reader, and the second fetch 1.2 s, which makes 5.8 s if a hello arrives at just the right moment.
A shorter wait at the guard would reset pages whose holder is only changing paths.

## At full size

The simulator played the first 180 s of `lanternwick-big-owner` at 9b9967c, with all 9,000 routers, the owner's 300 blocks and 1,500 others. No router had over 8,627 flows, where 0.3.0 had 116,000 with all blocks.
None of the owner's 2,237 pages failed, and their median was 2.4 s, since a backlog of 1,400 shared a leg of 25 Mbit/s for 40 s. Other pages' slowest 1% was 1.23 s. **Real routers have not played it again.**

That run still had 20,257 tests of entries for 29,313 retries. A reader that has been told why its hello failed now tests its entry every 30 s, and not every 2.5. Alone, that took the small run above from 2.20 to 2.10 million packets.
