# partial-disk-loss-passes-for-deletions

State: fixed. Rank 1. Harm: lost data.

If up to half of a site's files vanished with a disk, a second router erased its copies after 30 days, and nobody was told.

**Found by.** A reading of the journal, by a model. It was left over from [pool-without-a-disk-empties-follower](pool-without-a-disk-empties-follower.md).

**Cause.** Only over half of the files counted as a large loss.

**Fix.** Any two files that vanish within a minute do. The second router keeps them until 30 days after `wick confirm`, and the first one's status says so. [A single file](lone-loss-passes-for-a-change.md) is left.

**Cost.** The status asks for `wick confirm` after more of a member's own changes. Until then the second router keeps those files, even if it then lacks room for new ones, and a withdrawn text among them goes only by `wick history erase`. An independent test, by a model, showed that price: a site that replaced two files of 40 MB left a second router with a disk of 150 MB behind, where 0.5.0 had kept up.

**Tried and failed.** Putting the files in doubt was weighed. Readers would get 503 after each deletion of a folder, and no more bytes would be kept.

**Test.** `mirror.TestALargeLossStaysInTheBinUntilItIsConfirmed`, the case `under half at once`.
