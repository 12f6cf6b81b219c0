# followers-part-over-an-old-disk

State: open. Rank 2. Harm: lost data.

If a first holder returns on an old disk while the follower with its later files is off, another follower may copy new changes from it. The first follower then takes those on its return, and keeps the later files only in its bin, for 30 days.

**Found by.** A reading of the code, and the random test of copies.

**Cause.** Followers compare only numbers, and cannot tell that two of them come from different pasts. The first holder can, and says in `status` that it is set back.

**Tried and failed.** No fix was tried. The first holder could name the lost number in its answers, but that would not help while it is off. Followers would need the marks of its runs.

**Test.** `holders.TestAFollowerWithLostFilesKeepsThemBesideOneThatFollowedTheOldDisk`, which is expected to fail.
