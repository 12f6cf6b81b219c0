# full-disk-empties-the-bin

State: open. Rank 2. Harm: lost data.

A second router or mirror that runs short of room erases replaced and deleted files before their 30 days are over. A second router keeps large losses that you have not confirmed.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** The bin gives way to the site's present files.

**Fix.** None has been tried. A full disk cannot hold both, but the copy could refuse new files until its member agrees to the erasure. New files would then be on one disk only.

**Test.** `mirror.TestABinKeepsItsThirtyDaysOnAFullDisk`, which is expected to fail.
