# slow-disk-refuses-fresh-file

State: fixed. Rank 2. Harm: availability.

After 250 MiB were copied into a folder on a disk that writes 2 MB/s, readers got 503, and `status` called the disk hung. No release had this.

**Found by.** An independent test of an attempt at [mirror-misses-mapped-edit](mirror-misses-mapped-edit.md), by a model.

**Cause.** That attempt had Linux start to write out whatever the router read. The call waits once the disk's queue is full, so bytes that were in memory waited for the disk's writes.

**Fix.** The attempt was undone.

**Cost.** The older bug is back in full.

**Test.** There is no Go test, since the code is gone. The finder's script slows a loop device.
