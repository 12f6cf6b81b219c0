# bin-is-never-emptied-after-unpublish

State: fixed. Rank 3. Harm: exposure.

Once a folder was unpublished, a follower kept deleted texts in its bin beyond the 30 days.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** A day of the bin that was 90 days old was still there after a restart.

**Cause.** Only a pass of the mirror erased old days, and there is none without a list.

**Fix.** The router goes through the bins of all that it follows when it starts, and then every hour.

**Elsewhere.** That covers a first holder that is off, and further folders that are no longer offered. A router that no longer follows a site leaves the folder to its member, as the manual now says.

**Test.** `e2e.TestAFollowerEmptiesItsBinWithNoHolderToFollow`, which fails with the fix taken out. The finder's script passed twice with its trigger, and once without.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `e2e.TestAnOldVersionIsSealedAndComesBackWithTheSitesKey`.
