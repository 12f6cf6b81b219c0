# restore-misses-edits-after-a-rekey

State: fixed. Rank 1. Harm: wrong answer.

A restore to a time between a rekey and a second router's return gave older files, and reported success.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** A first holder without followers only glances at its folder, rarely if that is large, and conceals its deletions from the next follower. So the changes were dated at the return, and left no hole by which the follower could have known.

**Fix.** The first holder notes each time without a follower as a *lapse*, until its next whole scan. It tells followers, which store it. A restore within a lapse is unsure of every file, but for a single one that has not changed since. A new first router's time before its first follower is a lapse too, as is the time in which a folder is not published.

**Cost.** Such a restore ends with status 1 even if nothing had changed. Followers learn when the site had none.

**Tried and failed.** Two other ways were weighed and not built. Scanning on without followers leaves the concealed deletions. Letting the follower notice its new invitation would doubt all the time since its last change, and so the very restore that follows a seizure.

**Test.** `e2e.TestARestoreIsUnsureOfATimeWithoutASecondRouter` and `e2e.TestARestoreIsUnsureOfATimeWhenTheFolderWasNotPublished`.
