# old-disk-sets-dates-back

State: fixed. Rank 3. Harm: wrong answer.

`rclone --update` could miss edits after a site without a second router had had its directory put back or lost, and after about 2,000 changes to one file.

**Found by.** What was left of [rclone-misses-edit](rclone-misses-edit.md).

**Cause.** A date stood for a count of the file's changes, which such a disk has lost. It also began anew before it would lie in the future.

**Fix.** The reader's own router gives the answer to a `HEAD` its present time, which is never before an edit. Revisions are gone, and so is the wait of up to 5 s for a scan to stamp one.
Readers no longer learn how often a file has changed between two visits.

**Cost.** `rclone` fetches every file at each run. A download that is resumed by the date of a `HEAD`, and not by a tag or by its own date, begins anew.

**Tried and failed.** With the count lost, only a clock can give a later date. So a revision was made at least the number of 18-hour steps on the holder's clock. Four edits ran ahead of that clock, and still took a date back by two and a half days. Each date also showed readers within 18 hours when the file was written.

The holder could give its agreed time, and that was the plan. But the agreed time is the router's own clock whenever that is within 2 s of its witnesses'. A visitor who watches the second turn over would learn that clock's error, and a friend could match it. It was not built.

**Test.** `e2e.TestWhoeverTakesOnlyLaterDatesSeesEachEditAlsoAfterAnOldDisk`.
