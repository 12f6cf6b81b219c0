# bad-sector-hangs-mirror

State: fixed. Rank 2. Harm: crash or hang.

One unreadable block in a published file made `wick mirror` and `wick holder join` wait for ever, while `doctor` found nothing wrong.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** Neither command had ended after 170 s.

**Cause.** The error of hashing was dropped. The file stayed in the list without a hash, and waiting for a hash counts as progress.

**Fix.** The router keeps the error, names the file in `status` and `doctor`, and reads it again after 15 s. The list's reply says how many hashes will not come, so a mirror copies all else, names the file and fails.

**Tried and failed.** Giving no list was weighed and not built. It would keep a mirror from rescuing the rest of a dying disk.

**Elsewhere.** A mirror of 0.3.1 still waits. A block that goes bad after its file was hashed is found only when that file is read.

**Test.** `folder.TestAFileWithABadBlockIsNamedAndNotAwaited` and `mirror.TestWhatTheSiteCannotReadHoldsUpNothing`, which fail with the fix taken out. The finder's script passed three times with its trigger, and once without.
