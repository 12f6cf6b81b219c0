# traceless-edit-waits-for-hashing

State: open. Rank 2. Harm: wrong answer.

An edit that keeps a file's size and all its times, and of which the system does not tell, reaches a second router after about an hour for each GB of the folder.

**Found by.** What is left of [same-time-edit-waits-hours](same-time-edit-waits-hours.md). It takes a disk on which programs can set all times, and an edit by another machine, by a memory mapping, or on another system than Linux. On other disks, [a second edit by a mapping](mirror-misses-mapped-edit.md) can be 35 s late.

**Cause.** Only the bytes show it, and they are read again at 256 KiB a second.

**Tried and failed.** Reading at 32 MiB a second, with rests of 8 s, mended the test below, whose folder has 32 MiB. It was undone: that folder is then read 10,000 times a day, which is 340 GiB from a share, and the bound only moves to about 450 MiB.
No rate mends it for every folder. Any byte that was not read in the last 15 s may be the changed one, so the whole folder must pass through the disk in that time. For an archive of 100 GB that is 6.7 GB a second, for ever. `wick mirror --verify` finds the edit at once.

**Once called a limit.** [A model that had not written the argument failed to refute it](../what-wick-cannot-know.md), and wick now claims only what it can know.

**Open again.** A later review of the limits, by a model, found a design that has not been tried. The argument takes every file system as allowed. wick could trust only those whose kernel keeps a time of change, and on others have a folder with a second router change only at `wick confirm`.

**That design was weighed, and not built.** It brings no such edit to a second router any sooner, so the test below would still fail. It only renames the delay, and gives the same delay to every ordinary edit on a share or a FAT disk, which arrives in seconds today. That would break the promise that a published folder is live.

**Test.** `folder.TestAnEditThatLeavesNoTraceArrivesInTime`, which is expected to fail.
