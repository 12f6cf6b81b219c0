# inode-count-of-minus-one-fills-the-disk

State: fixed. Rank 3. Harm: availability.

On a disk that gives -1 as its count of free inodes, a mirror copied nothing and an inbox was full. No release has it.

**Found by.** An independent test of [the fix that keeps the last inodes](bin-uses-up-inodes.md), by a model.

**Cause.** That fix compared the count as a signed number.

**Fix.** A negative count stands for none.

**Cost.** None is known.

**Tried and failed.** The commits have no other attempt.

**Test.** `disk.TestADiskThatCountsNoInodesIsNotShortOfThem`.
