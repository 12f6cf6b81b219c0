# older-backup-empties-follower

State: open. Rank 2. Harm: lost data.

If the first holder starts while you are restoring its folder from a backup in which a file differs, it takes the folder for whole. A second router then keeps the files that have yet to come only in its bin, for 30 days. Finish a restore before you start the router.

**Found by.** An independent test of the fixes to lost disks, by a model.

**How it showed.** With one page shorter in the backup, the follower dropped the rest 10 s after the start, and `status` said that it was in step.

**Cause.** A folder that was made anew while the router was off counts as [rebuilt](rebuild-while-off-keeps-old-site.md), and not as [half restored](restore-across-a-restart-empties-follower.md), once a file in it has a new content.

**Tried and failed.** Counting every such folder as half restored kept an old site in service after an ordinary rebuild. [The opposite mistake](rebuild-with-shorter-page-is-refused.md) remains too, so moving the line trades one for the other. Nothing else was tried.

**Elsewhere.** A restore into the very same folder passes for deletions as well.

**Test.** `folder.TestARestoreWithAnEarlierVersionOfOneFileIsStillARestore`, which is expected to fail.
