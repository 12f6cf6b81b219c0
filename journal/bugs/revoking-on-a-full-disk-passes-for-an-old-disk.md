# revoking-on-a-full-disk-passes-for-an-old-disk

State: fixed. Rank 2. Harm: availability.

After a revocation on a full disk and a restart, a router took its own disk for one that was put back.

**Found by.** An independent test of disk faults, by a model.

**Cause.** `state.stamp` was truncated and could then not be written, and an empty stamp counted as a copy's.

**Fix.** It is overwritten in place, and an empty one says nothing.

**Cost.** None.

**Test.** `home.TestAWriteThatIsCutOffLeavesNoCopy` has the empty stamp.
