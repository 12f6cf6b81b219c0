# follower-denies-a-file-that-it-lost

State: fixed. Rank 1. Harm: wrong answer.

A follower said "not found" of a site's file if its member had deleted or edited that in the copy, or if the copy's disk was not mounted.

**Found by.** A reading of the code, by a model.

**Cause.** Whatever a copy could not show as it had come was treated like a file that the site does not have.

**Fix.** A file that came from the site and was not dropped gets 503. A folder without its copy turns visitors away to other holders.

**Cost.** Each request to a follower looks at one more name on the disk.

**Test.** `holders.TestAFollowerDeniesNoFileThatItsMemberHasChanged`, `holders.TestACopyThatIsEmptiedWhileItIsServedDeniesNoFile` and `holders.TestAFollowerWritesNothingUnderAnEmptyMountPoint`, which fail without the fixes. `mirror.TestACopyServesJustWhatCameFromTheSite` had expected the 404, and now expects 503.
