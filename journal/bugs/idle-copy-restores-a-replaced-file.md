# idle-copy-restores-a-replaced-file

State: fixed. Rank 1. Harm: wrong answer.

On a second router that was stopped, or had taken its site over, a restore could give a replaced file and report success.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** Only the edition says which files a copy still lacks, and a command that opens the copy itself has none.

**Fix.** Such a restore is unsure from the time of the earliest version that the copy lacked, which the history stores.

**Cost.** It cannot name the file.

**Tried and failed.** Nothing.

**Test.** `mirror.TestAStoppedCopyIsUnsureOfTheTimeSinceItHasLackedAFile`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAStoppedCopyIsUnsureOfAFileThatItLacked`.
