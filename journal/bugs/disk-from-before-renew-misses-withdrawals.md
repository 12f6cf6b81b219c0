# disk-from-before-renew-misses-withdrawals

State: open. Rank 2. Harm: exposure.

If you put back a disk from before `wick renew`, and start it under its old card, it serves what you have taken back since the renewal. Run `wick renew` on it before you start it.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** An unpublished folder was served again, even though the old disk had been renewed too.

**Cause.** A renewed router gave no notice that its original could hear, and a disk from before the renewal has just the original's keys.

**Fix.** In part. The renewed router gives [echoes](../notices-and-decisions.md#what-a-renewed-router-owes), which such a disk heeds once it is renewed in turn. It needs that anyway, unless a friend has kept or is given the old card. The rest has no fix: that disk and the original of a renewed copy have the same bytes and hear the same notices, and the original must lose nothing.

**Tried and failed.** Nothing.

**Elsewhere.** An original that is renewed without having run since its copy took something back loses that too, and `wick status` lists it.

**Cost.** A router listens for twice as many notices of grants.

**Test.** `home.TestADiskFromBeforeARenewalLearnsWhatWasTakenBackAfterIt` fails without the fix, and `home.TestADiskFromBeforeARenewalNeedsNoRenewalOfItsOwn` is expected to fail. The finder's script failed in 2 of 2 runs before the fix, and passed after it, with and without its trigger.
