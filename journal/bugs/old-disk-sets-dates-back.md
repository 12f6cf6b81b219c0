# old-disk-sets-dates-back

State: open. Rank 3. Harm: wrong answer.

`rclone --update` can miss edits after a site without a second router has had its directory put back or lost, and after about 2,000 changes to one file. Plain `rclone sync` and `wick mirror` do not.

**Found by.** What is left of [rclone-misses-edit](rclone-misses-edit.md).

**Cause.** A date stands for a count of the file's changes, which such a disk has lost. It also begins anew before it would lie in the future.

**Tried and failed.** With the count lost, only a clock can give a later date. So a revision was made at least the number of 18-hour steps on the holder's clock. The test below still took a date back by two and a half days, since its four edits had run ahead of that clock. Each date also showed readers within 18 hours when the file was written. Steps of a second would keep ahead of any edits, and show that very second. It was undone.

**Test.** `folder.TestDatesGoForwardAfterAnOldDisk`, which is expected to fail.
