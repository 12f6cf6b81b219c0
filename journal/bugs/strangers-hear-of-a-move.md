# strangers-hear-of-a-move

State: open. Rank 3. Harm: exposure.

When a router changes its address or makes a friend, about a thousand routers may hear that somebody near them has, and observers name it one time in ten. A friend who is its only witness can also put an address of theirs on its next card.

**Found by.** The project's own model of an earlier release. Real routers were not measured.

**Cause.** A sealed note spreads six hops to find a lost friend, and the router's sites pause at the same moment.

**Tried and failed.** [Longer walks](../walking-notes.md) gain nothing. We also modelled notes that spread a little way at first, and further only if that fails, for 600 lost friends on the same map with 437 observers.
Some observer still hears nearly every move, and the friend is found later, so none was built.

| Hops of the three notes | Friend reached | Routers that hear | Moves that an observer hears of |
| --- | --- | --- | --- |
| 6, 6, 6, as now | 67% | 1,096 | 100% |
| 4, 5, 6 | 67% | 672 | 99.8% |
| 2, 4, 6 | 67% | 768 | 97% |
| 3, 3, 3 | 19% | 61 | 92% |

**What to try.** Leave notes at a door that the two friends have agreed on, through a leg, so that nothing spreads.

**Test.** `tunnel.TestAStrangerDoesNotHearOfAMove`, which is expected to fail. The only witness has no such test.
