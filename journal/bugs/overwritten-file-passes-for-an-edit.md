# overwritten-file-passes-for-an-edit

State: open. Rank 3. Harm: lost data.

If an accident overwrites a file with something that wick never saw, that passes for your edit, and a second router erases the good version after 30 days.

**Found by.** The fix of [lone-loss-passes-for-a-change](lone-loss-passes-for-a-change.md), of which it is the rest.

**Cause.** The disk is then just as after an edit, so both must be treated alike.

**Tried and failed.** Every replaced version was made to wait for `wick confirm` as deleted ones do, by one line in `isLost`. That mended the test below, and failed five of the package's other 117. A sentence that a writer took out then stayed on a friend's disk for good unless she confirmed, against the promise that it is erased after 30 days. Each edit also counted as a loss in her status, so a real one no longer stood out. That price is paid in secrecy, so it was undone.

**Test.** `mirror.TestAnOverwrittenFileIsKeptUntilConfirmed`, which is expected to fail.
