# retirement-cancels-an-erasure

State: fixed. Rank 2. Harm: exposure.

Retiring one second router silently cancelled the erasures that waited at the others. Unpublishing the folder stopped them too.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** A follower voids an order at any newer claim, and only a running copy settled its orders.

**Fix.** An order names the invitation under which the follower took it. A newer claim stays it, and it goes on if the follower gets that claim's key by the same invitation, as after a retirement or an unlisting. A rekey ends every invitation. A follower also settles the orders of copies that are no longer published.

**Cost.** The stored order has one more field.

**Tried and failed.** At first the retiring command read the orders and gave them again. That lost them if it was killed, or if a follower was off, and it forgot that an unlisting signs a claim too.

**Test.** `e2e.TestAnErasureOutlastsARetirementAndAnUnpublishing` and `mirror.TestAnErasureOutlastsJustTheClaimsThatKeepItsFollower`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnErasureWaitsSevenDaysAndCanBeStopped` and `e2e.TestAnErasureOutlastsARetirementAndAnUnpublishing`.
