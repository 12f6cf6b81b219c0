# rclone-misses-edit

State: open. Rank 2. Harm: wrong answer.

`rclone --update`, and other programs that take only newer files, can miss an edit that keeps a file's length. Plain `rclone sync` and `wick mirror` do not.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](rclone-keeps-an-old-page.md).

**Cause.** A file's date is made up from its content, since a true one would tell when the writer is awake. So it goes backwards at half of all changes.

**Fix.** None has been tried. A date that only goes forward needs a count that all holders share and that outlasts an old disk, and it tells readers how often a text has changed.

**Test.** `folder.TestWhoeverTakesOnlyLaterDatesSeesEachEdit`, which is expected to fail. It compares the dates, and does not run rclone.
