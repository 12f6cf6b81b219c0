# forgetting-a-site-drops-its-erasure

State: fixed. Rank 2. Harm: exposure.

`wick site forget` or `give-up` at a second router dropped a waiting erasure that the owner had been promised, and the text stayed readable.

**Found by.** An independent test of a member's commands, by a model. Release 0.7.0 has it too.

**Cause.** Only a site that is followed has its erasures carried out. Joining with another folder checked for that, and these commands did not.

**Fix.** Both refuse while an erasure waits. The member can delete the copy, wait, or cancel, which was always their right.

**Cost.** Leaving takes one more step for up to a week after an order.

**Tried and failed.** The commits have no other attempt.

**Test.** `e2e.TestASecondRouterLeavesNoErasureUndoneUnasked`.
