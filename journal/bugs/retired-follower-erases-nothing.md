# retired-follower-erases-nothing

State: open. Rank 3. Harm: exposure.

A second router that you retire or shut off drops your erasures, and keeps your deleted files until its own member erases them.

**Found by.** An independent test of writers' tools, by a model. It is the rest of [unlisting-cancels-an-erasure](unlisting-cancels-an-erasure.md).

**Cause.** It cannot tell that claim from a rekey after a theft, and no first holder can reach it any more. One whose member runs `site forget` erases nothing either.

**Tried and failed.** Nothing was built. Any exemption that the first router could give, its thief could give too.

**What to try.** The retiring command has the site's key, which a thief lacks once it is on paper. It could sign the orders that are to stand.

**Test.** `e2e.TestARetiredSecondRouterStillErases`, which is expected to fail. It has shown the bug in 280 runs of 280 since [a quiet follower notices a new claim](quiet-follower-misses-a-rekey.md).
