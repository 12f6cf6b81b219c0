# traceless-edit-waits-for-hashing

State: open. Rank 2. Harm: wrong answer.

An edit that keeps a file's size and all its times, and of which the system does not tell, reaches a second router after about an hour for each GB of the folder.

**Found by.** What is left of [same-time-edit-waits-hours](same-time-edit-waits-hours.md). It takes a disk on which programs can set all times, and an edit by another machine, by a memory mapping, or on another system than Linux. On other disks, [a second edit by a mapping](mirror-misses-mapped-edit.md) can be 35 s late.

**Cause.** Only the bytes show it, and they are read again at 256 KiB a second.

**Tried and failed.** Nothing was built. To read every byte in 15 s is possible for small folders, but would keep a share busy for good. `wick mirror --verify` finds the edit at once.

**Test.** `folder.TestAnEditThatLeavesNoTraceArrivesInTime`, which is expected to fail.
