# hung-subfolder-is-not-taken-over

State: fixed. Rank 2. Harm: availability.

A share that hung under a published folder took the site down beside a healthy follower, and `doctor` found nothing wrong.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** All ten readers got 503 for files that the follower had.

**Cause.** A loss was noticed only by a walk that ended.

**Fix.** A call to the disk that has taken 10 s counts as a loss at its place. The first holder then leaves readers to a follower, and `status` names the place.

**Elsewhere.** With no follower, requests for the hung share can still take all [turns at the disk](../disk-turns.md), so that the rest of the folder gets 503.

**Cost.** Readers go to a follower while one call to a busy disk takes over 10 s.

**Test.** `folder.TestAShareThatHangsOrDiesUnderAFolderLosesNoFile`, which does not pass on the code before the fix. The finder's script passed once with its trigger and once without. It also passed once with a share that had died.
