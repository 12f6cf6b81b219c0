# mirror-back-before-meeting

State: fixed. Rank 1. Harm: wrong answer.

On an old disk, `wick mirror` into the published folder said that this was up to date, while its second routers had later files.

**Found by.** The audit, in its plan `merges`.

**Cause.** A follower counted as present from its first message, which comes a round trip before its changes. And with no follower in reach, the command failed only if the old disk already knew of a missing file.

**Fix.** A follower is present once its changes are merged. The command fails if the site has followers and none is present, and names any that is absent.

**Test.** `holders.TestAnOldDiskNamesNoFollowerAsPresentBeforeItKnowsWhatThatHas` and `e2e.TestAMendingThatHasMetNoFollowerCallsNoFolderUpToDate` failed before the fix.
