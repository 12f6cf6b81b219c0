# lost-disk-repeats-a-stale-list

State: fixed. Rank 1. Harm: wrong answer.

When a disk was lost while the follower was off, that follower later served pages which had been replaced or deleted on the disk long before.

**Found by.** An independent test of the fixes for lost disks and restores, by a model.

**How it showed.** With both holders up, every reader got the old and the deleted page. No release had this.

**Cause.** [The last list stands for a lost disk](lost-disk-keeps-withdrawn-text-served.md), and the first holder had stopped making lists once it had told the mesh that its follower was out of date.

**Fix.** It goes on making lists for as long as it has a follower.

**Elsewhere.** A change that the router has never seen, because the disk went right after it or the router was off, cannot be in that list.

**Cost.** A first holder looks through its folder while its followers are off, for at most a twentieth of the time.

**Test.** `holders.TestAFollowerThatWasOffServesNoOldFileOfALostDisk`, which fails with the fix taken out. The finder's script passed twice with its trigger, and once without.
