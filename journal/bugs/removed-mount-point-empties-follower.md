# removed-mount-point-empties-follower

State: fixed. Rank 1. Harm: lost data.

If a disk under a published folder took its mount point along, as desktops do, followers dropped its files.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** The follower had none of 20 files, which lay in its bin.

**Cause.** A mount point that was gone was taken for deleted by the member.

**Fix.** It counts as a disk that is not mounted, unless the same disk has turned up elsewhere in the folder.

**Cost.** A member who removes such a disk for good runs `wick confirm`. So does one who moves it, on a system that does not say when a folder was made.

**Test.** `folder.TestADiskThatTakesItsMountPointAlongIsMissing`, which fails on the code before the fix. The finder's script passed once with its trigger and once without.
