# rclone-misses-edit

State: fixed. Rank 2. Harm: wrong answer.

`rclone --update`, and other programs that take only newer files, missed half of all edits.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](rclone-keeps-an-old-page.md).

**Cause.** A file's date was made up from its content, since a true one would tell when the writer is awake. So it went backwards at half of all changes.

**Fix.** Each entry of the edition has a revision, which begins at random and rises with each change. The date of a `HEAD` moves on by 18 hours with each, and the content picks the second. A `HEAD` that finds a change waits up to 5 s for a scan to stamp it. An old disk still set it back, so [revisions are gone](old-disk-sets-dates-back.md).

**Cost.** A reader who asks twice learns how often the file changed in between, as one who kept asking always could. Editions are stored in version 2. Every date changes once, so `rclone sync` fetches all files again.

**Tried and failed.** Nothing else was built. The time of the request would need no state, but show the holder's clock, and have rclone fetch everything at each run.

**Test.** `folder.TestWhoeverTakesOnlyLaterDatesSeesEachEdit` and `editionstore.TestAFileOfVersion1OpensWholeAndIsWrittenAnew`. On real routers, `rclone sync --update` missed 6 of 12 edits before and none after, in one run each.
