# stalled-disk-keeps-revoked-reader

State: fixed. Rank 1. Harm: exposure.

While a second holder's disk hung, only the first revocation ended a reader's connections.

**Found by.** An independent test of claims, by a model.

**How it showed.** Two readers were revoked a second apart. The second read 10 of 10 new files.

**Cause.** One goroutine both heard notices and wrote them down, so it heard no more while a write hung.

**Fix.** Hearing and giving notices never touch the disk. Another goroutine writes.

**Tried and failed.** Nothing.

**Elsewhere.** The router's own notices, a full disk and a command that holds the writers' lock all held up the same loop.

**Cost.** None.

**Test.** `daemon.TestEveryRevokedReaderIsShutOutWhileTheDiskHangs`, which fails if notices go by the disk. The finder's script passed in two runs, and in one with its trigger left out.
