# restore-waits-for-a-share-under-the-lock

State: fixed. Rank 3. Harm: availability.

While `wick restore` waited for a folder on a share that hangs, no other command could change anything, not even to revoke a link. No release had this.

**Found by.** A reading of the code, by a model.

**Cause.** [Its check of the folders](resume-gives-away-a-followed-site.md) first asked their disks under the writers' lock, and waited 10 s for each in turn.

**Fix.** It asks them all before it takes the lock, as the other commands do.

**Cost.** None.

**Test.** `cli.TestARestoreWaitsForAShareThatHangsBeforeItTakesTheLock` fails without the fix.
