# restores-at-once-fail

State: fixed. Rank 3. Harm: availability.

Of two `history restore` commands that ran at once, one could fail, saying that the second router did not send a file.

**Found by.** An independent check of a record of readers' requests, by a model, on real routers. It was then shown in virtual time.

**Cause.** A follower remembered where the older versions lie only for the last list that it had given.

**Fix.** It remembers those of every list, until they are erased or it stops.

**Cost.** Memory for each version that a restore has asked about.

**Tried and failed.** Nothing.

**Test.** `mirror.TestARestoreOutlastsTheStartOfAnother`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestARestoreIntoAFolderWithFilesLosesNone`.
