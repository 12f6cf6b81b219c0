# retirement-cancels-an-erasure

State: fixed. Rank 2. Harm: exposure.

Retiring one second router silently cancelled the erasures that waited at the others. Unpublishing the folder stopped them too.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** A follower voids an order at any newer claim, and only a running copy settled its orders.

**Fix.** A retirement reads the orders first, and gives exactly the same ones again under its claim. It names each follower for which it cannot. A follower also settles the orders of copies that are no longer published. An order that was repeated just after a rekey could be taken for the void one, which is mended too.

**Cost.** The seven days begin anew. A retirement takes one more request for each other follower and folder.

**Tried and failed.** Repeating the ordinary order would also have erased what was replaced since, so the protocol got an exact one.

**Test.** `e2e.TestAnErasureOutlastsARetirementAndAnUnpublishing`.
