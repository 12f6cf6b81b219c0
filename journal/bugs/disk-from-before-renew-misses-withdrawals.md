# disk-from-before-renew-misses-withdrawals

State: open. Rank 2. Harm: exposure.

If you put back a snapshot of the whole file system from before `wick renew`, or any copy of the directory on a system other than Linux, and start it under its old card, it serves what you have taken back since the renewal. Run `wick renew` on it before you start it.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** An unpublished folder was served again, even though the old disk had been renewed too.

**Cause.** A renewed router gave no notice that its original could hear, and a disk from before the renewal has just the original's keys.

**Fix.** In part. The renewed router gives [echoes](../notices-and-decisions.md#what-a-renewed-router-owes). Such a disk heeds them once it is renewed in turn, or if its state's time of birth shows that it was copied back. The rest has no fix: a snapshot and the original of a renewed copy have the same bytes and times, and hear the same notices, and the original must lose nothing.

**Tried and failed.** Going by the time of change [took things from an original](running-original-heeds-its-renewed-copy.md) after a `chmod`.

**Elsewhere.** An original loses what its renewed copy has taken back, if it is renewed or put back without having run since. `wick status` lists each loss. A copy is not noticed if only 0.3.1 has written it, or if the system tells no time of birth, which is everywhere but on Linux.

**Cost.** A router listens for twice as many notices of grants.

**Test.** `home.TestADiskFromBeforeARenewalLearnsWhatWasTakenBackAfterIt`, `home.TestADiskFromBeforeARenewalNeedsNoRenewalOfItsOwn` and `disk-from-before-renew.txtar` fail without the fix. `home.TestASnapshotFromBeforeARenewalNeedsNoRenewalOfItsOwn` is expected to fail. The finder's script failed in 2 of 2 runs before the fix, and passed after it, with and without its trigger.
