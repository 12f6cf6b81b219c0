# second-rollback-passes-for-a-restart

State: fixed. Rank 2. Harm: wrong answer.

If a first router's file system was rolled back twice in a split, with no reboot, the router took the second time for a restart, and served the earlier page.

**Found by.** An independent test of [the fix for rollbacks](old-disk-in-a-split-passes-for-a-restart.md), by a model, in 2 runs of 2. No release had that fix.

**Cause.** The first write after a rollback had the machine's memory name the snapshot's own changes. Only the disk then knew that it was old.

**Fix.** The memory keeps the lost changes until the holder has caught up, or its member has confirmed. An edition that already says that it must catch up is not marked again, which would cost it what it has learnt since.

**Cost.** One more call of the system for each write of an edition.

**Tried and failed.** The commits have no other attempt.

**Test.** `e2e.TestASnapshotThatIsPutBackWithoutARebootServesNothingOldInASplit`.
