# follower-stays-stale-after-mending

State: fixed. Rank 3. Harm: availability.

A second follower that returned while the published folder was being mended kept its old files for up to 10 minutes, and refused them to readers.

**Found by.** An independent test of the fixes to mirrors into a published folder, by a model.

**Cause.** During a mending the first holder lists versions that it cannot send yet. The follower gave up on each after four tries, and the mending's end changed no hash that would have had it try again.

**Fix.** A failure under a list that admits to a fault is forgiven with the first list that does not. Before, that held only for files that the site could not read.

**Cost.** None.

**Since.** A follower asks again whenever [a holder's away places change](second-lost-disk-keeps-follower-stale.md).

**Test.** `mirror.TestAFileIsAskedOfEachHolderAndAgainWhenItsDiskIsBack`.
