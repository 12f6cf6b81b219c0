# upgraded-restored-router-revives-dropped-port

State: fixed. Rank 3. Harm: exposure.

A router that had served a restored block under an earlier release published a dropped port again when it took the block back.

**Found by.** An independent test of this release's fixes, by a model.

**Cause.** [The record of served claims](rekey-on-restored-router-revives-dropped-port.md) is new, and a missing entry meant that the claim had never been served.

**Fix.** In the state of an earlier release, every restored block counts as served.

**Cost.** Such a block needs `wick block resume` after it is taken back, even if it never was.

**Test.** `home.TestARestoredBlockOfAnEarlierReleaseCountsAsServed`, which fails with the fix taken out. The tester's script passed once, and once with its control.
