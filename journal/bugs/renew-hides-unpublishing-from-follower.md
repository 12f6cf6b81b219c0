# renew-hides-unpublishing-from-follower

State: fixed. Rank 1. Harm: exposure.

A second router that was off during `wick renew` went on serving a folder that was unpublished afterwards.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** With the first holder off, the returning follower gave readers the folder.

**Cause.** Renewing drew new notice keys, and the follower listened only for the old ones.

**Fix.** A renewed router also gives the [echo](../notices-and-decisions.md#what-a-renewed-router-owes) of each old key, and followers are told beforehand where that will be.

**Tried and failed.** Nothing.

**Elsewhere.** Giving a block up had the same gap, and has the same fix. A follower of 0.3.1, or one that has been off since before the first holder's upgrade, knows of no echo, and stops only when it reaches a holder.

**Cost.** A withdrawal gives one more notice for each renewal that the grant has been through. A renewed copy that unpublishes also stops its original's followers, until they next hear from the original.

**Test.** `home.TestAFollowerThatWasOffDuringARenewalHearsWhatWasTakenDown`, which fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, with and without its trigger.
