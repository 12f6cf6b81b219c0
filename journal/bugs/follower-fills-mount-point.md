# follower-fills-mount-point

State: fixed. Rank 3. Harm: exposure.

A follower that started before its disk was mounted copied the whole site under the mount point, and so onto a disk that may not be encrypted.

**Found by.** An independent test of faults that users of other programs have reported, by a model.

**How it showed.** All 20 files were written to the system's disk, and the follower said "in step".

**Cause.** Only the copy's own record told that a copy had been made, and that was on the missing disk.

**Fix.** The router's directory has the mount point of each copy. While the copy is gone and its folder lies beneath that, the follower writes nothing and says why. It never makes the folder's parents.

**Elsewhere.** That also covers a copy at or directly below the mount point. A copy whose disk is mounted late is served again even if no other holder is up.

**Cost.** To give such a disk up, the member joins again.

**Test.** `holders.TestAFollowerWritesNothingUnderAnEmptyMountPoint`, which fails without the fix. The finder's script passed three times with its trigger and once without.
