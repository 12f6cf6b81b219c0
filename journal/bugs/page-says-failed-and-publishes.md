# page-says-failed-and-publishes

State: fixed. Rank 2. Harm: wrong answer.

With no friend up, Publish said "That did not work", and the site went live once a friend came. Opening an inbox did the same.

**Found by.** A trial of the home page as a new member would use it, by a model, in Chromium on real routers.

**Cause.** The page knew one of the two errors that mean "written, but not yet saved".

**Fix.** It goes by the command's exit status and by whether the claim is saved, says that the site will be published, and shows the link.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `cli.TestWhatWaitsForAFriendIsNeitherAFailureNorDone`.
