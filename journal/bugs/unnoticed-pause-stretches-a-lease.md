# unnoticed-pause-stretches-a-lease

State: open. Rank 3. Harm: wrong answer.

If a second router saves traffic, and its virtual machine is paused for a few seconds with all its clocks, it may serve an earlier page for some seconds afterwards.

**Found by.** The plan for [arbiters that answer](../arbiters-that-answer.md), by a model, from reading. It has been shown only in the core, and not with pages.

**Cause.** A router learns of such a pause from its visitor's new leg. A tunnel that saves traffic rests for 10 s at a time, so the friend does not miss the router, and the leg lasts.
The first holder must also have edited and published within the pause, and the signpost must be slower than the visitor.

**What would fix it.** A friend could tell its running clock with the first payload after each rest. That is a new message, which was not built.

**Test.** `node.TestAPauseShowsOnTunnelsThatSaveTraffic`, which is expected to fail.
