# restore-trusts-a-lost-laptops-gap

State: fixed. Rank 1. Harm: wrong answer.

If the first router was lost or put back after a change that its second router had missed, a restore to that time lacked the change, and reported success.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** Only the first holder said when [a lapse](../lapses-and-remains.md) had begun. One that is new or on an old disk cannot know that, and the latter began none at all.

**Fix.** A follower notes up to when a first holder has spoken for the folder, on that holder's clock: its last message, and 4 s more, in which no change is published without it. Each lapse begins no later than that. A first holder that is put back begins one, and one that still lasts counts too.

**Cost.** Restores to all the time between end with status 1, even if nothing changed. A follower stores that time only with a change, or when it stops or the first falls silent, so that its disk may sleep. After a crash it doubts from its last change. A meeting's first message has the clock's reading.

**Tried and failed.** A message first counted for 7 s, until the next is due. But a tester's readers saw an edit 5.7 s after the follower had stopped.

**Test.** `e2e.TestARestoreIsUnsureOfWhatOnlyALostRouterHad`.
