# old-disk-loses-readers-added-side-by-side

State: fixed. Rank 1. Harm: lost data.

A script added 150 readers at once, with a friend up. The router came back on an old disk 25 s after the last command had succeeded, and 49 of them were missing.

**Found by.** An independent test of the fix for [old-disk-loses-a-batch-of-readers](old-disk-loses-a-batch-of-readers.md), by a model.

**Cause.** Each command waited for one page at most, and all of them waited for the same one.

**Fix.** `wick link add` waits for as long as pages leave and the readers that no friend has overflow the next.

**Tried and failed.** Nothing.

**Cost.** After a restore or new links for hundreds of readers, the next `wick link add` can take minutes.

**Test.** `e2e.TestAnOldDiskGetsBackReadersWhoWereAddedSideBySide` fails without the fix.
