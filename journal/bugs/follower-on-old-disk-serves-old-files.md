# follower-on-old-disk-serves-old-files

State: fixed. Rank 2. Harm: wrong answer.

A follower whose directory or copy was put back from a backup served the old files while no other holder was up.

**Found by.** An independent test of [floors](../floors.md), by a model.

**Cause.** A site whose followers have kept up has no floor.

**Fix.** A follower whose copy is older than its own count takes that count for a floor. One whose directory is known to be a copy waits until a holder has shown it the same files or given it later ones.
A snapshot of a whole file system cannot be told from the original, and stays under [follower-alone-serves-old-files](follower-alone-serves-old-files.md).

**Cost.** After its directory is moved to another disk, a follower does not serve alone until it has met a holder, or its member runs `wick confirm`.

**Test.** `holders.TestAFollowerWhoseCopyWasPutBackDoesNotServeIt`, `e2e.TestAFollowerOnAnOldDiskDoesNotServeAlone`, and the finder's script, which passed once with its trigger and once without.
