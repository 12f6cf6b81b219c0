# lone-loss-passes-for-a-change

State: fixed. Rank 2. Harm: lost data.

If an accident deleted a single file, that passed for the member's own change, and a second router erased the last copy after 30 days.

**Found by.** The fix of [partial-disk-loss-passes-for-deletions](partial-disk-loss-passes-for-deletions.md), of which it was the rest.

**Cause.** A follower guessed from the number and times of deletions whether they were an accident.

**Fix.** The guess is gone, with the count of files and the mount points that it needed. Every deletion waits for `wick confirm`. A file that is only renamed does not, and an erasure ends the wait. [An overwritten file](overwritten-file-passes-for-an-edit.md) has its own entry.

**Cost.** The status asks for a confirmation after each deletion. A deleted text stays on the second router until 30 days after that, or seven days after `wick history erase`.

**Tried and failed.** A rule of two files within a minute came first, and missed this case.

**Test.** `mirror.TestALossStaysInTheBinUntilItIsConfirmed` and `TestAnErasedLossNoLongerWaits`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnOverwrittenFileIsSealedAndNeverErased`.
