# old-disk-sets-dates-back

State: open. Rank 3. Harm: wrong answer.

`rclone --update` can miss edits after a site without a second router has had its directory put back or lost, and after about 2,000 changes to one file. Plain `rclone sync` and `wick mirror` do not.

**Found by.** What is left of [rclone-misses-edit](rclone-misses-edit.md).

**Cause.** A date stands for a count of the file's changes, which such a disk has lost. It also begins anew before it would lie in the future.

**Tried and failed.** Nothing was built. With the count lost, only a clock could give a later date, and readers must not see the holder's.

**Test.** `folder.TestDatesGoForwardAfterAnOldDisk`, which is expected to fail.
