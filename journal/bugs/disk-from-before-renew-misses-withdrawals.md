# disk-from-before-renew-misses-withdrawals

State: fixed. Rank 2. Harm: exposure.

A snapshot of the whole file system from before `wick renew`, or any copy of the directory on a system other than Linux, served what had been taken back since the renewal, if it was started under its old card.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** An unpublished folder was served again, even though the old disk had been renewed too.

**Cause.** A renewed router gave no notice that its original could hear, and a disk from before the renewal has just the original's keys.

**Fix.** The renewed router gives [echoes](../notices-and-decisions.md#what-a-renewed-router-owes). A snapshot and the original of a renewed copy have the same bytes and times, and hear the same notices, so no rule can tell them apart. The router no longer guesses. An echo that it first hears while it catches up pauses the friend, port or invitation, and ends an option or an agreement. The member decides. A directory whose time of birth shows that it was copied back still drops them.

**Tried and failed.** Going by the time of change [took things from an original](running-original-heeds-its-renewed-copy.md) after a `chmod`.

**Elsewhere.** An original that runs while its renewed copy takes something back keeps it, as before.

**Cost.** An original that was off at that moment needs one command, and has no tunnel to those friends until then. A router listens for twice as many notices of grants.

**Test.** `home.TestASnapshotFromBeforeARenewalNeedsNoRenewalOfItsOwn`, `home.TestADiskFromBeforeARenewalLearnsWhatWasTakenBackAfterIt`, `home.TestADiskFromBeforeARenewalNeedsNoRenewalOfItsOwn` and `disk-from-before-renew.txtar` fail without the fix.
