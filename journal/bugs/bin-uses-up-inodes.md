# bin-uses-up-inodes

State: open. Rank 3. Harm: availability.

The versions of a small file that keeps changing can use up the inodes of a copy's disk, so that other programs can make no file there. Give such a copy a disk of its own.

**Found by.** A lead from an independent test of mirrors, by a model.

**How it showed.** An ext4 disk with 62% of its bytes free had no inode left.

**Cause.** [The bin](../bin.md) grows until a write fails.

**Tried and failed.** Release 0.6.0 thinned such a file's versions while under a tenth of the inodes were free. That erased them unasked, and [is deleted](busy-file-loses-versions.md). A copy could stop at that mark instead, which was not built.

**Test.** `mirror.TestAFileThatKeepsChangingUsesUpNoDisksInodes`, which is expected to fail.
