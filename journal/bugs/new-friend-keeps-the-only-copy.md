# new-friend-keeps-the-only-copy

State: fixed. Rank 2. Harm: lost data.

An addition that only a new friend had stored gave no warning, and never returned to an old disk, which did not know that friend.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Any friend's receipt counted, except for that friend's own entry.

**Fix.** A receipt counts only from one of the router's first friends, or from one whose entry such a friend has stored. `histories.json` keeps that list across restarts. That replaces the rule for a friend's own entry.

**Cost.** While all older friends are off, each addition says "only on this disk", until one of them has been up or all are removed.

**Test.** `e2e.TestAPageCountsOnlyAtAFriendWhomAnOldDiskWouldAsk`.
