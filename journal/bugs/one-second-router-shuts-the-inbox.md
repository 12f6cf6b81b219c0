# one-second-router-shuts-the-inbox

State: fixed. Rank 2. Harm: availability.

While an inbox's first router was off, one second router with a full or stalled disk turned its share of senders away, although others had room.

**Found by.** An independent check of a record against the promises, by a model, on real routers. A test of writers' tools found it too.

**Cause.** A follower answered whoever came, and a sender keeps to one holder.

**Fix.** A follower checks its spool for each visitor, and tells the followers that it is meeting whether it would refuse. If so, or if its disk gives no answer in 2 s, it sends the visitor on while some other follower has not said the same. When all are full, the sender is still told so.

**Cost.** Each visit to a follower reads the spool's directory once more. That was not timed.

**Tried and failed.** Always giving way was weighed, and not built: a sender would then never hear that the inbox is full.

**Test.** `e2e.TestAFullSecondRouterLeavesSendersToAnother`.
