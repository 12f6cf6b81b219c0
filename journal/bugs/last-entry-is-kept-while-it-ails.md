# last-entry-is-kept-while-it-ails

State: fixed. Rank 3. Harm: availability.

A reader whose spare entries are all off can keep an entry on a narrowed line for over 30 s, and its pages are then late or fail.

**Found by.** [600 real routers with sleepers and ailments](../one-machine-0.7.md), where 2 of 1,291 pages failed on one seed of six. The simulator repeats that.

**How it showed.** Among 16 routers in virtual time, a reader's spare entries were killed, and then its entry's line was narrowed. On seven seeds of eight it had drawn another spare, and moved there. On the eighth it drew none, and a page took 2.1 s after 30 s.

**Cause.** `doorset.Set.leaveFar` left a far door only for a sibling that could serve. Dead spares keep their places, and an ailing entry counts as hopeful, so no other was drawn. We did not show that the 600 routers met this very case.

**Fix.** A far entry is also given up for an unused door that is near. Guards are not, since each draw of a guard may name an owner.

**Cost.** Whoever can make an entry far can bring about a draw. But such a router can already drop the entry's leg, which does the same. No leak study was run for this.

**Test.** `slowlines.TestAnAilingEntryIsLeftThoughTheOthersAreOff`.
