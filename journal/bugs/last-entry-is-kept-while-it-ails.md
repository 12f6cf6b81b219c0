# last-entry-is-kept-while-it-ails

State: open. Rank 3. Harm: availability.

A reader whose spare entries are all off can keep an entry on a narrowed line for over 30 s, and its pages are then late or fail.

**Found by.** [600 real routers with sleepers and ailments](../one-machine-0.7.md), where 2 of 1,291 pages failed on one seed of six. The simulator repeats that.

**How it showed.** Among 16 routers in virtual time, a reader's spare entries were killed, and then its entry's line was narrowed. On seven seeds of eight it had drawn another spare, and moved there. On the eighth it drew none, and a page took 2.1 s after 30 s.

**Cause.** `doorset.Set.leaveFar` leaves a far door only for a sibling that can serve. On the eighth seed one dead spare was also the reader's friend. We did not trace why no further one was drawn, nor show that the 600 routers met this very case.

**Tried and failed.** Nothing was built. Drawing a door whenever the present one is far would let whoever narrows a line force new draws, so it needs the leak studies with `--crash`.

**Test.** `slowlines.TestAnAilingEntryIsLeftThoughTheOthersAreOff`, which is expected to fail.
