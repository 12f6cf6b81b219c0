# retired-follower-erases-nothing

State: fixed. Rank 3. Harm: exposure.

A second router that you retired dropped your erasures, and kept your deleted files until its own member erased them.

**Found by.** An independent test of writers' tools, by a model. It is the rest of [unlisting-cancels-an-erasure](unlisting-cancels-an-erasure.md).

**Cause.** It cannot tell that claim from a rekey after a theft, and no first holder can reach it any more. One whose member runs `site forget` erases nothing either.

**Fix.** Before it signs the new claim, the retiring command signs the orders that wait at that router with the site's key. If it cannot reach the router, it retires it all the same, says so and exits with 3. A rekey still stops every unsigned order, and says so.

**Cost.** A thief who has the site's key can sign too. Such an order ends only by `--cancel`, or when the second router joins with a new invitation.

**Tried and failed.** Nothing.

**Test.** `e2e.TestARetiredSecondRouterStillErases` and `history.TestAnErasureWaitsSevenDaysAndCanBeStopped`.
