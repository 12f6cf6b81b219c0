# followers-part-over-an-old-disk

State: open. Rank 2. Harm: lost data.

If a first holder returns on an old disk while the follower with its later files is off, and the mesh has no word of those files, another follower may copy new changes from it. The first follower then takes those on its return, and keeps the later files only in its bin, for 30 days.

**Found by.** A reading of the code, and the random test of copies.

**Cause.** Followers compare only numbers, and cannot tell that two of them come from different pasts.

**Fix.** The follower that copies from the old disk must have missed the later files, so the mesh nearly always has [a floor](../floors.md) from that time. The first holder reads it, knows itself set back, and shows no number that could outrank them.
There is no floor if the lost changes were made in the last 20 s before the disk failed, or if that follower was invited from the old disk.

**Tried and failed.** Reading the floor was not enough by itself, since a change at the very start had taken a number by then. For what is left, followers would need the marks of the first holder's runs. That was not built.

**Test.** `holders.TestFollowersThatNoFloorReachesDoNotPart`, which is expected to fail. `holders.TestAFollowerWithLostFilesKeepsThemBesideOneThatFollowedTheOldDisk` failed before the fix, and passed 12 runs of 12 with it.
The random test of copies lets a name that came from an old disk leave a copy only while a follower with the lost files lacks it.
