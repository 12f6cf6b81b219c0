# second-routers-link-remove-waits-for-nobody

State: fixed. Rank 2. Harm: exposure.

`wick link remove` at a second router that was cut off from most of the mesh exited with 0, while another second router still honoured the link.

**Found by.** An independent test of [the arbiters' answers](../arbiters-that-answer.md), by a model, in 3 of 3 runs on real routers. The first router exits with 3 in the same place.

**Cause.** Only a first router waited for the site's second routers.

**Fix.** The second router asks the holders that it meets whether they have revoked its links. It succeeds on the word of each other second router, or on that of the first, which gives it only once all of its followers count as warned. After 30 s it exits with 3. A site's only second router has nobody to wait for.

**A wrong guess.** The plan was to ask the others' arbiters, as a follower does before it publishes alone. That proves too little: the first router may be in an island with another follower, whose leases then come from pings, and no arbiter hears of those.

**Cost.** While the first router and another second router are both off, the command waits 30 s and exits with 3, although the revocation holds. It does the same beside holders of 0.7.0, which cannot answer. Meetings have one more optional field, which only this command uses.

**Test.** `e2e.TestASecondRouterInAnIslandReportsNoRevocationThatAnotherLacks`, which failed before, and `e2e.TestASecondRoutersRevocationSucceedsOnTheWordOfTheFirstOrOfEachOther`.
