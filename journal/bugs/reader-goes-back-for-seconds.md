# reader-goes-back-for-seconds

State: open. Rank 2. Harm: wrong answer.

After a reader has got a new version from one router, another can give the version before while it copies the new one, if the first router has failed just after the edit.

**Found by.** Reading [the rule for publishing a change](../publishing-a-change.md), by the model that built it.

**Cause.** Among themselves, followers count a change as had once its entry is, since nobody may have the bytes of some other change. Three more windows come from the code, and were not seen. A file that changes without rest is stamped from snapshots, which may be older than what the first holder serves. A follower that has merged a signpost but could not acknowledge it serves for some seconds after it is cut off, although it counts as stopped. And a follower that crashes before it has stored a change which it has just shown forgets it.

**Tried and failed.** Nothing was built. Followers could tell each other which paths they still show in an earlier version.

**Test.** `holders.TestFollowersAloneAgreeWhileOneStillCopies`, which is expected to fail.
