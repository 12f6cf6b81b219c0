# confirm-drops-a-disk-never-named

State: fixed. Rank 2. Harm: lost data.

With two disks away, `status` named only one, and `wick confirm` then made followers drop the files of both.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** The follower moved 20 scans to its bin, although no message had mentioned their disk.

**Cause.** A walk stopped judging at its first loss.

**Fix.** It finds them all, and `status` and `doctor` name each. Beyond 20 in one folder, they give the count of the rest. `wick confirm` refuses if any of them is a disk that hangs or gives errors.

**Elsewhere.** `wick confirm` still stands for the whole folder as it is at that moment.

**Test.** `folder.TestEveryLostDiskIsNamed`, which fails if only the first is given. The finder's script passed three times with its trigger, and once without.
