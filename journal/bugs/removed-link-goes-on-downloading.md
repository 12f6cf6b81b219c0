# removed-link-goes-on-downloading

State: open. Rank 3. Harm: exposure.

A second router that is cut off finishes a file that it had begun to send, even after `wick link remove` has succeeded.

**Found by.** An independent test of [arbiters that answer](../arbiters-that-answer.md), by a model, in 2 runs of 2. New requests got nothing.

**Cause.** A lease is checked for each request, and not while its answer is sent.

**What would fix it.** Pausing answers while there is no lease. That would also hold up honest readers' downloads in a split, and was not tried.

**Test.** `holders.TestAnAnswerEndsWithItsFollowersLease`, which is expected to fail.
