# old-disk-loses-what-no-friend-has

State: open. Rank 2. Harm: lost data.

An old disk loses an addition or a setting that had not yet reached a friend, which takes about 20 seconds. It also loses later keys, `wick allow` and `--public`. Keys return from your phrase or a backup.

**Found by.** A review of the journal, by a model. It is left from [old-disk-loses-additions](old-disk-loses-additions.md).

**Cause.** Pages of the sealed copy leave at a fixed pace, or friends would see when their member claims a block. No command waits for one. The copy has no keys, since it must let nobody in. It has no agreements either, so their files are held back again and `wick status` names them.

**Fix.** None is possible for a router that is stopped or has no friend up, on which these commands must work: nothing then leaves the disk. On any other, every command that adds or sets something could wait for the next page and an acknowledgement. That takes 10 to 20 s, or ten minutes on a costly line, and has not been built.

**Test.** `e2e.TestAnOldDiskKeepsWhatWasSetJustBeforeAKill`, which is expected to fail.
