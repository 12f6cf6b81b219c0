# lying-arbiter-frees-a-follower

State: open. Rank 2. Harm: wrong answer.

A hostile router among the mesh's steadiest can have a second router serve an earlier page, if a split or further hostile routers keep the news from that.

**Found by.** The attempts to refute [the limit of a lone follower](follower-alone-serves-old-files.md), by models. It was part of that entry.

**Cause.** The first holder and the follower each ask most of the arbiters, and the two majorities may share only one. That one can tell the first that it has the signpost, and the follower that there is none. Nobody can sign that a record does not exist.

| Option | Why it was not built |
| --- | --- |
| Majorities that share two arbiters | With the usual three, one side needs all, so one that is off stops either edits or the follower. Doors cost nothing, so whoever can place one liar can [place two](patient-minter-becomes-the-arbiters.md) |
| No arbiters: an edit waits until each follower has it | That removes the bug. But every edit would wait while a second router sleeps, and [the design keeps arbiters](../arbiters-that-answer.md) for that reason |
| Arbiters that the member names | That moves the trust to routers which she knows, and is a new feature. It would also tell those routers whose site it is |

**Test.** `replica.TestAnArbiterThatLiesFreesNoFollower`, which is expected to fail.
