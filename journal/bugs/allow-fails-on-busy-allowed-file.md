# allow-fails-on-busy-allowed-file

State: fixed. Rank 3. Harm: availability.

`wick allow FOLDER` failed while a file in it that is always allowed was being written. No release had this bug.

**Found by.** An independent test of the fix for [old-disk-undoes-allow](old-disk-undoes-allow.md), by a model.

**How it showed.** Ten tries of ten said that the file had changed while it was being read.

**Cause.** The command wanted a hash of every file that names somebody, also of those that needed none.

**Fix.** It passes over a changing file that is allowed already.

**Tried and failed.** Nothing.

**Elsewhere.** A changing file that is held back still fails the command, as it must.

**Cost.** None.

**Test.** `internal/cli.TestAChangingFileThatIsAllowedAlreadyNeedsNoHash`, which fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, with and without its trigger.
