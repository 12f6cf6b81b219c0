# old-disk-loses-what-no-friend-has

State: open. Rank 2. Harm: lost data.

An old disk loses an addition or a setting that had not yet reached a friend, which takes about 20 seconds, and longer among many sites. It also loses later keys, `wick allow` and `--public`. Keys return from your phrase or a backup.

**Found by.** A review of the journal, by a model. It is left from [old-disk-loses-additions](old-disk-loses-additions.md).

**Cause.** Pages of the sealed copy leave at a fixed pace, or friends would see when their member claims a block. Only [a batch of readers](old-disk-loses-a-batch-of-readers.md) waits for them. A restore, new links for many readers or a batch of sites takes several pages, and what exceeds 64 pages is never all at one friend. The copy has no keys, since it must let nobody in. It has no agreements either, so their files are held back again and `wick status` names them.

**Fix.** None is possible for a router that is stopped or has no friend up, on which these commands must work. Nothing then leaves the disk, so the old disk and every friend are just as they would be without the command.

**Tried and failed.** Every command that changes something was made to wait until the next page had left, if a friend was up. A setting then survived a kill 0.1 s after its command. But five runs of `wick set` took 12 to 17 s each, a script added only 10 readers in three minutes, and four of the ten end-to-end tests that were run failed. The test below still lost its setting, as no friend is up in it. So that was not kept.

**Test.** `e2e.TestAnOldDiskKeepsWhatWasSetJustBeforeAKill` is expected to fail. `e2e.TestAStricterSettingReachesAFriendAfterAnyMishap` shows that the router passes a setting on once it can.
