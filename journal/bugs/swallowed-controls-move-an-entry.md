# swallowed-controls-move-an-entry

State: fixed. Rank 2. Harm: exposure.

A silent site that worked with some doors could make its reader's router leave a sound entry within minutes, and then the next.

**Found by.** A search for other ways to [a second entry](dead-blocks-show-a-second-entry.md), by a model.

**How it showed.** In virtual time, a quarter of the doors swallowed what was sent to them. One of four readers of a dead site had another entry after 47 s.

**Cause.** Three lost controls convicted an entry. With a quarter of them swallowed, that happens in one inquiry of 64, and a silent site can set off an inquiry every few seconds.

**Fix.** When three are lost and the entry's leg is quick, eight more go out at once, and all must be lost too. By the same arithmetic that is one inquiry in four million, if controls are lost independently.
Routers that lie on nearly all of an entry's ways can still have it left, as they must.

**Elsewhere.** Guards are tested by the same code. An owner's test of its guard already ends with a ping by all heralds and four detours.

**Cost.** An entry or guard that drops everything is left a second later, and costs eight more controls. A slow mesh gets none of them. With 5% of routers dropping as entries, the slowest hundredth of pages took 8.5 s and not 7.6 s, and none failed ([all runs](pages-move-a-slow-entry-or-guard.md)).

**Test.** `node.TestASilentSiteAndDoorsThatSwallowControlsMoveNoEntry` fails without the fix.
