# confirmed-router-honours-a-removed-link

State: fixed. Rank 2. Harm: exposure.

After `wick confirm` on a second router and then a split, `wick link remove` succeeded while that router went on honouring the link.

**Found by.** An independent test of [arbiters that answer](../arbiters-that-answer.md), by a model, in 2 runs of 2. No release had the command's new promise.

**Cause.** Such a second router needs no lease, but the first took its arbiters' agreement as proof all the same.

**Fix.** The first router stores that it has seen the notice of that command, for each second router that is away, until it meets that one. A revocation exits with 3 meanwhile. The notice is now given also where the site has no signpost.

**Cost.** One more signpost once all second routers are back, so that the next such notice is news.

**What is left.** The first router cannot know of a `wick confirm` that was run beyond a split, or whose notice comes only after its next signpost.

**Test.** `holders.TestNoRevocationCountsAgainstAFollowerThatItsMemberHasHadServe`.
