# followers-part-over-an-old-disk

State: fixed. Rank 2. Harm: lost data.

If a first holder returned on an old disk while the follower with its later files was off, and the mesh had no word of those, another follower could copy new changes from it. The first follower took those on its return, and kept the later files only in its bin.

**Found by.** A reading of the code, and the random test of copies.

**Cause.** Followers compared only numbers, and could not tell that two of them came from different pasts.

**Fix.** The first holder tells its followers which numbers it has come from. A follower copies from another only if its own number is among that one's. While the first holder is up, it also has the one that followed the old disk leave readers to the other, so that `wick mirror` brings the lost files back.

**Tried and failed.** Having the first holder read [the floor](../floors.md) mended only the cases that have one. There is none if the lost changes were made in the last 20 s before the disk failed.

**Elsewhere.** A follower of 0.3.1 tells no origin and reads none, so it can still set another back or be set back.

**Cost.** Each answer is up to 250 bytes longer. Two followers that have parted stay different until the first holder's member has brought the files back or confirmed. With that router off, the one with the higher number serves.

**Test.** `holders.TestAFollowerWithLostFilesKeepsThemBesideOneThatFollowedTheOldDisk`, whose case with no floor failed before. The random test of copies no longer lets a name from an old disk leave a copy, and passed 150 stories of 150.
