# crowd-and-kill-take-50s

State: fixed. Rank 1. Harm: availability.

When one of a crowded site's two routers died, the other served almost nobody for as long as the crowd kept asking, and readers waited for 50 s or more without a word.

**Found by.** Two runs of 300 real routers, with 300 pages a second over 200 documents added to `crowd-300`. The simulator shows the same, with silences of 50 and 60 s.

**Cause.** Routes were back after 2 s. The holder that was left had a leg of 10 Mbit/s and cold shelves. It turned newcomers away with the notice that doors give for an absent holder, so their readers retried as in an outage.
About 1,100 hellos a second then filled the links around its guard. Links send hellos before answers, so the leg's window fell from 500 KiB to about 40, and under one piece a second reached a shelf. The shelves never warmed.

**Fix.** Such a holder replies Full. The stream pauses for 1.5 to 12 s, and keeps its place in its router's window, which shrinks. A reader who has found the site full for 18 to 30 s is told that it is overloaded.

We simulated that crowd alone for 70 s, with the kill at 15 s and a deadline of 30 s. Each row is one run.

| | Failed, of 20,924 | Pages finished each second, 15 to 55 s after the kill | Hellos each second |
| --- | --- | --- | --- |
| Before | 15,870 | 15 | 1,120 |
| **Full** | 10,278 | 97 | 660 |
| That, and the holder sends only one newcomer in eight to look for another | 8,129 | 134 | 650 |

A cold leg of that width needs about 40 s to shelve 200 documents, so pages are still late or refused meanwhile. That is [crowd-exceeds-one-leg](crowd-exceeds-one-leg.md).
The longest wait after the kill was still 36 s.

The 300 real routers were not played again. On 24 real ones with links of 2 Mbit/s and a saturated machine, a site was asked for 2,400 different pages in a minute. It finished 85 in time before the fix and 226 after, in one run each.

**Cost.** The wire has one more reply. A reader may notice up to 12 s late that a full site has room again.

**Tried and failed.** The last row was forced by the clock, to see what it could gain. It was not built, since a holder cannot yet tell that its partner is dead, and it would still miss the 30 s.

**Test.** `session.TestAReaderSendsAFullHolderFewHellosAndIsServedSoonAfter` and `session.TestAReaderOfAHolderThatStaysFullIsToldSoInTime` fail without the fix.
