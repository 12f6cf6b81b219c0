# overwritten-file-passes-for-an-edit

State: open. Rank 3. Harm: lost data.

If an accident overwrites a file with something that wick never saw, that passes for your edit, and a second router erases the good version after 30 days.

**Found by.** The fix of [lone-loss-passes-for-a-change](lone-loss-passes-for-a-change.md), of which it is the rest.

**Cause.** The disk is then just as after an edit, so both must be treated alike.

**Tried and failed.** Every replaced version could wait for `wick confirm` as deleted ones do, which is one line in `isLost`. A sentence that a writer takes out would then stay on a friend's disk for good unless she confirms, against the promise that it is erased after 30 days. That price is paid in secrecy, so it was not built.

**Test.** `mirror.TestAnOverwrittenFileIsKeptUntilConfirmed`, which is expected to fail.
