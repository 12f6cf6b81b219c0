# bin-uses-up-inodes

State: fixed. Rank 3. Harm: availability.

The versions of a small file that keeps changing could use up the inodes of a copy's disk, so that other programs could make no file there.

**Found by.** A lead from an independent test of mirrors, by a model.

**How it showed.** An ext4 disk with 62% of its bytes free had no inode left.

**Cause.** [The bin](../bin.md) grew until a write failed.

**Tried and failed.** Release 0.6.0 thinned such a file's versions while under a tenth of the inodes were free. That erased them unasked, and [is deleted](busy-file-loses-versions.md).

**Fix.** A disk counts as full once it has under an eighth of its inodes, and under 4,096. A copy then does what it does on any full disk: a second router keeps its versions and asks. An inbox stops at the same mark.

**Cost.** A copy or an inbox stops with up to 4,096 inodes free, where it went on to the last 16.

**Test.** `mirror.TestAFileThatKeepsChangingUsesUpNoDisksInodes` and `mirror.TestAFollowerKeepsEveryVersionAndAsksBeforeTheLastInodes`.
