# second-upgrade-drops-additions

State: open. Rank 2. Harm: lost data.

If you go back to 0.3.0 or earlier and add again a friend or port that you had removed, the next upgrade removes it once more. `wick status` names it, and you can add it again.

**Found by.** [The fault runs of 0.5](../fault-runs-0.5.md), in two runs of two.

**Cause.** [The earlier fix](second-upgrade-drops-friend-and-site.md) needs the old release to have heard the notice, and it cannot speak to a mesh that has upgraded. Its directory is then the same as an old disk from before the removal.

**Fix.** None has been tried. The two cannot be told apart, so such a grant could be paused and not removed.

**Test.** `home.TestASecondUpgradeKeepsWhatWasAddedUnderAReleaseThatHeardNoNotice`, which is expected to fail.
