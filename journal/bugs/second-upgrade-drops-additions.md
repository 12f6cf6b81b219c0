# second-upgrade-drops-additions

State: fixed. Rank 2. Harm: lost data.

If a member went back to 0.3.0 or earlier and added again a friend or port that they had removed, the next upgrade removed it once more.

**Found by.** [The fault runs of 0.5](../fault-runs-0.5.md), in two runs of two.

**Cause.** [The earlier fix](second-upgrade-drops-friend-and-site.md) needs the old release to have heard the notice, and it cannot speak to a mesh that has upgraded. Its directory is then the same as an old disk from before the removal.

**Fix.** The two cannot be told apart, so until its first catch-up such a directory pauses a friend, port or invitation whose notice it hears, and loses none. `wick status` names each, and the member resumes or removes it. A choice that cannot be paused, such as a folder's list, ends and is named.

**Cost.** A true old disk of 0.3.0 or earlier shows what was taken back as paused, and `wick site resume` would publish it.

**Test.** `home.TestASecondUpgradePausesWhatWasAddedUnderAReleaseThatHeardNoNotice`.
