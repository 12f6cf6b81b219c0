# unsaved-signpost-publishes-an-edit

State: fixed. Rank 2. Harm: wrong answer.

A reader could see an edit, and later get the version before from a second router, if the first router failed just after it had posted its signpost.

**Found by.** The test of [stop-loses-the-last-edit](stop-loses-the-last-edit.md), which failed in 1 of 14 runs in one series, and in two other series too.

**Cause.** A signpost counted once the first holder's own directory had it. That can be before any other router has it, as when the holder is one of the signpost's heralds.

**Fix.** It counts once a friend has stored it. So do the notices of followers.

**Cost.** One more write at a friend before such an edit is shown. While no friend's disk takes a claim, a file that changes in a follower's absence gives 503.

**Test.** `holders.TestASignpostPublishesNothingUntilAFriendHasStoredIt`. The test that found it then passed 50 runs of 50.
