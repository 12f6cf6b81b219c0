# paused-follower-trusts-its-voucher

State: fixed. Rank 2. Harm: wrong answer.

A second router that had caught up from another second router could serve an earlier page once the first router was back, if it was paused or stalled, or its notice was slow.

**Found by.** [The model of second routers](../replica-model.md), with seed 6492, in a search of 3,000 new stories. It was not shown on real routers.

**How it showed.** That story has a pause. The model that fixed it found that none is needed: of 250 stories in which the follower is stalled as the first holder returns, with and without withheld records, 84 gave an earlier page. None does now.

**Cause.** The first holder did not know that this follower had its signpost, and took it to be stopped. It could learn that only from a notice, which the follower gave after 8 s without its voucher, and which nobody waited for.

**Fix.** [The voucher tells the first holder](../vouching.md), in the message without which no change is published. No time and no notice is part of that.

**Elsewhere.** Four more rules rested on a wait or on a record's speed. No story was found for any of them, and each was changed.

- A follower that had the signpost and had not acknowledged it counted as having every change that was 13 s old. Only its own word counts now.
- A follower could vouch with a signpost that was about to stop it, since the mesh had yet to show that.
- A follower that got a new signpost from another kept an earlier vouching, unless it had already seen that signpost in the mesh.
- A follower showed a change that the first holder had not stored for 6 s after a ping, also across a pause. That is now a lease like the others.

**Tried and failed.** A follower that has given no notice was made to stop at each new leg. That mended the first story. But a leg is also new when the first router was the follower's guard, and a site's only follower would then stop for good.

**Cost.** One more signpost at the next edit, if a follower has vouched for another that is away again, or has restarted while another is away.

**Test.** `replica.TestAFollowerThatAnotherHasVouchedForShowsNothingOldAfterAPause` and `replica.TestAFirstHolderHearsOfAVouchingBeforeItPublishes`. `replica.TestTheModelFindsEachPlantedBug` takes the fix out again.
