# upgraded-first-forgets-its-old-follower

State: fixed. Rank 2. Harm: wrong answer.

If the first router was upgraded while its second router, still on 0.7.0, was cut off, `wick link remove` succeeded and edits were shown. The second router then honoured the link and served the earlier page.

**Found by.** An independent test of the record of requests, by a model. In two runs, 24 and 22 of 72 requests got the earlier page, and 16 and 19 by removed links got a page. No release had this.

**Cause.** A follower counted as one that does not ask its arbiters only once a meeting had shown that. Release 0.7.0 had stored nothing of the kind.

**Fix.** A first holder whose notes are from before counts all its followers so, until it has met each.

**Elsewhere.** A follower under a first holder of 0.7.0 is not told the releases of the others, and takes them to ask. That site has the guarantees of 0.7.0 until its first router is upgraded.

**Not chosen.** A flag for each follower that has shown the feature would hold edits back for one that has joined and never finished a meeting.

**Cost.** After an upgrade, edits and `wick link remove` wait for a second router that is away, even if that was upgraded before, until the two have met or the member confirms.

**Test.** `holders.TestAnUpgradedFirstHolderPublishesNothingPastAFollowerThatItHasYetToMeet`.
