# old-disk-loses-what-no-friend-has

State: fixed. Rank 2. Harm: lost data.

An old disk lost an addition or a setting whose command had succeeded without a word, but which had not yet reached a friend. That took about 20 seconds, and longer among many sites.

**Found by.** A review of the journal, by a model. It is left from [old-disk-loses-additions](old-disk-loses-additions.md).

**Cause.** Pages of the sealed copy leave at a fixed pace, or friends would see when their member claims a block. Only [a batch of readers](old-disk-loses-a-batch-of-readers.md) waited for them, and nobody said whether one had been stored.

**Fix.** Pages leave five times as often, and friends answer each with a receipt. Every command that changes a decision waits for that, or says "only on this disk" and why. See [the design](../saved-at-a-friend.md).

**Tried and failed.** Every command was once made to wait for the next page at the old pace. Five runs of `wick set` took 12 to 17 s each, a script added only 10 readers in three minutes, and four of ten end-to-end tests failed.

**Elsewhere.** With a stopped router or no friend up nothing leaves the disk, so an old disk still loses the addition, as its command has said. The copy has no keys, since it must let nobody in: they return from the phrase or a backup.
It has no agreements either, so their files are held back again and `wick status` names them. A site that was made public since is unlisted again, and `wick status` now says so.

**Cost.** About 0.46 GB more a month, a synced write for each page that a friend sends, and up to 4 s for most commands.

**Test.** `e2e.TestAnOldDiskGetsBackWhatWasAddedJustBeforeAKill` and `e2e.TestACommandSaysAtOnceThatWhatItAddsIsOnlyOnThisDisk` fail without the wait. `sealed.TestAnItemIsKeptOnlyWhileAFriendHasItOnDisk` has lost and refused pages.
