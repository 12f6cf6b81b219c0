# new-follower-confirms-an-old-disk

State: fixed. Rank 1. Harm: wrong answer.

A first router on an old disk served its old files once a new, empty second router had joined in place of a retired one.

**Found by.** An independent test of the operator's tools, by a model. It was a hole in [an earlier fix](retiring-confirms-an-old-disk.md).

**Cause.** The wait ended when the router had met all of its present followers.

**Fix.** It stores which followers it waits for. No retirement takes one off that list, and one that joins later is not on it.

**Cost.** Such a member must run `wick confirm`.

**Test.** `holders.TestOnlyAFollowerOfTheLostTimeConfirmsAnOldDisk`.
