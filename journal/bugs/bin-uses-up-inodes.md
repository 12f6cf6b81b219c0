# bin-uses-up-inodes

State: fixed. Rank 3. Harm: availability.

The versions of a small file that kept changing could use up the inodes of a copy's disk, so that other programs could make no file there.

**Found by.** A lead from an independent test of mirrors, by a model.

**How it showed.** An ext4 disk with 62% of its bytes free had no inode left.

**Cause.** [The bin](../bin.md) kept slack only in bytes.

**Fix.** It also thins such a file's versions while under a tenth of the inodes, and under 100,000, are free.

**Test.** None is left. The thinning that this fix used [is deleted](busy-file-loses-versions.md), so a bin may again fill its disk, and the copy then stops.
