# strangers-hear-of-a-move

State: open. Rank 3. Harm: exposure.

When a router changes its address or makes a friend, about a thousand routers may hear that somebody near them has, and observers name it one time in ten. A friend who is its only witness can also put an address of theirs on its next card.

**Found by.** The project's own model of an earlier release. Real routers were not measured.

**Cause.** A sealed note spreads six hops to find a lost friend, and the router's sites pause at the same moment.

**Tried and failed.** Nothing new. [Longer walks](../walking-notes.md) gain nothing.

**What to try.** Leave notes at a door that the two friends have agreed on, through a leg, so that nothing spreads.

**Test.** `tunnel.TestAStrangerDoesNotHearOfAMove`, which is expected to fail. The only witness has no such test.
