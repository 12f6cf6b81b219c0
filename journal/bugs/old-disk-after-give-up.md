# old-disk-after-give-up

State: fixed. Rank 2. Harm: exposure.

An old disk served a folder again that had been unpublished while its block was given up, or after the block had come back.

**Found by.** An independent test of claims and links, by a model.

**How it showed.** The old disk gave the block up, `wick claim` brought it back, and the folder came with it.

**Cause.** A block's ports lost their notice keys when it was given up, so nothing that happened to them later reached an older copy.

**Fix.** A router that gives a block up for a notice pauses its ports and ends its agreements. The ports of a given-up block have notices of their own.

**Tried and failed.** Pausing alone missed a disk from the time when the block was given up. The test against a model showed that in 3 of 600 seeds.

**Elsewhere.** `--show-link` and `--insist` now have notices too. `--tell-reader` has none. Files that were allowed in a folder which the old disk does not publish stay allowed there.

**Cost.** One more notice when a given-up block with ports is claimed again.

**Test.** `home.TestAnOldCopyLearnsOfEveryWithdrawalFromTheMesh` and `home.TestAnOldDiskLearnsOfAPortThatWasDroppedWhileItsBlockWasGivenUp`, each of which fails with its half of the fix taken out. The finder's script passed with and without its trigger, in two runs of each.
