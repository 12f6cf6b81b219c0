# full-follower-waits-for-consent

State: open. Rank 3. Harm: availability.

A second router whose disk cannot hold both new files and earlier versions stays out of step until you let the oldest of those go.

**Found by.** The fault script of a full follower, by a model. It has failed since the fix of [full-disk-empties-the-bin](full-disk-empties-the-bin.md), whose price this is. An independent test of the earlier fixes had found the same for two deletions.

**Cause.** A disk of 30 MB cannot hold a deleted film of 20 MB and a new one. The deleted one may be the last copy, and the new one is not.

**Tried and failed.** Erasing unasked is what 0.5.0 did, and is the worse bug. The status now names the cause and the command.

**Test.** `mirror.TestAFullFollowerCatchesUpUnasked`, which is expected to fail.
