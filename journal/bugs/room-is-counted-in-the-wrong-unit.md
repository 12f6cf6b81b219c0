# room-is-counted-in-the-wrong-unit

State: fixed. Rank 3. Harm: availability.

On a share whose preferred transfer size is not its block size, as in a virtual machine on a Mac, a copy took its disk for 256 times as large. The bin then never gave way, and updates failed for lack of room.

**Found by.** A reading of the code against statfs(2), by a model.

**How it showed.** On a mock of virtiofs with 32 MiB, 4 or 5 of 6 updates of a site of 20 MiB failed.

**Cause.** Linux counts blocks in `f_frsize`, and `disk.Room` multiplied by `f_bsize`. The two are the same on local disks.

**Fix.** `disk.Room` uses `f_frsize` on Linux. On macOS and FreeBSD `f_bsize` is the right unit, and stays. Copies and snapshots both ask that one function.

**Test.** `disk.TestRoomIsCountedInBlocksAndNotInTransfers`.
