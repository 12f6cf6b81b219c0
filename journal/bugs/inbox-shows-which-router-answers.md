# inbox-shows-which-router-answers

State: open. Rank 3. Harm: exposure.

Anybody with an inbox's link can tell whether its first router or a second one answers, and so when its owner is online.

**Found by.** An independent test of the writer's features, by a model.

**How it showed.** A delivery of four bytes of junk got 422 while the first router was on, and 200 while it was off.

**Cause.** Only the first router can open a delivery. By the code, each router also knows only its own receipts, so asking about an earlier delivery would tell the same and leave no trace.

**Fix.** None yet. Answering junk alike is easy, but the routers would also have to share their receipts, and agree on when they are full.

**Test.** `e2e.TestASenderCannotTellWhetherTheFirstRouterIsOn`, which is expected to fail.
