# inbox-shows-which-router-answers

State: fixed. Rank 3. Harm: exposure.

One request told anybody with an inbox's link whether its first router or a second one answered, and so when its owner was online.

**Found by.** An independent test of the writer's features, by a model.

**How it showed.** A delivery of four bytes of junk got 422 while the first router was on, and 200 while it was off.

**Cause.** Only the first router can open a delivery. By the code, each router also knows only its own receipts, so asking about an earlier delivery would tell the same and leave no trace.

**Fix.** The first router refuses only what a second one can, and leaves its owner a note for what does not open. Neither says whether it has a delivery, unless it is full.
So a sender who has missed the receipt uploads again. [A full inbox still tells](full-inbox-shows-which-router-answers.md).

**Test.** `e2e.TestASenderCannotTellWhetherTheFirstRouterIsOn` and `inbox.TestAFolderAndASpoolAnswerAlike`.
