# move-during-list-drops-files

State: fixed. Rank 2. Harm: wrong answer.

A subfolder that was moved while the router walked the folders between its old and its new place was listed under neither name. `wick mirror --delete` removed it and said "up to date", and a follower moved it to its bin.

**Found by.** A stress test of large folders, by a model.

**How it showed.** A timed move hit in 5 of 5 runs. At random moments, 3 of 30 moves hit with 10,000 files, and 6 of 30 with 100,000.

**Cause.** A walk was taken for a picture of one moment.

**Fix.** A name counts as missing only if [a second walk](../folder-scans.md#a-walk-is-no-snapshot) misses it too. A request for the old name stamps nothing, and a large file keeps its old name until it has been hashed under the new one.

**Test.** `folder.TestAFileThatIsMovedDuringAWalkIsNeverUnderNeitherName`, `folder.TestARequestForAMovedFilesOldNameTakesNothingFromFollowers` and `folder.TestAMovedLargeFileKeepsItsOldNameUntilItIsHashed`.
