# reader-goes-back-for-seconds

State: fixed. Rank 2. Harm: wrong answer.

After a reader had got a new version from one router, another could give the version before while it copied the new one, if the first router had failed just after the edit.

**Found by.** Reading [the rule for publishing a change](../publishing-a-change.md), by the model that built it.

**Cause.** There were four windows. Among themselves, followers counted a change as had once its entry was. The first holder served a restless file from the disk, and stamped it from an older snapshot. It took a silent follower to be stopped by a signpost which that had merged. And a follower showed a change before it had stored it.

**Fix.** Followers tell each other from before which changes they still show a file. One that has the bytes says so, the other then relays from it, and only then does either show the change. A request for a restless file waits for a snapshot from after it came. The first holder counts on a signpost only for a follower that has not acknowledged it, and one that has merged it unacknowledged shows no earlier version. A follower shows a change once it has stored it, or another holder shows it.

**Cost.** A restless file whose snapshot takes over 2 s can give 503. A follower with a full disk shows an edit after 13 s. If the first holder fails within a round trip of a signpost, an edit that nobody has copied gives 503 in place of the version before.

**Tried and failed.** Nothing else was built. To wait until a follower has copied everything would let one lost edit hold up all others.

**Test.** `holders.TestFollowersAloneAgreeWhileOneStillCopies`, `holders.TestAFollowerThatIsCutOffAfterASignpostShowsNothingThatTheFirstHasReplaced`, `holders.TestAFollowerShowsNoChangeThatACrashWouldTakeBack` and `folder.TestNoReaderGetsALaterVersionThanARestlessFilesSnapshot`.
