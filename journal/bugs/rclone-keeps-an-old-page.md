# rclone-keeps-an-old-page

State: fixed. Rank 3. Harm: wrong answer.

`rclone sync` exited with 0 and kept a page after an edit of the same length.

**Found by.** A study of other systems' field reports, by a model.

**Cause.** rclone compares the size and the date of a `HEAD`, which [had no date](../folder-versions.md#the-date). The made-up date goes backwards at half of all changes, and would have misled a client that looks for a later one.

**Fix.** A `HEAD` has the content's date in 2020 or 2021, and downloads have theirs before that. A client that looks for another date finds one at each change. One that looks for a later date than its download had always finds one, and fetches the file as it did before.

**Tried and failed.** Two other ways were considered and not built. A count of each file's versions would give dates that only go forward, but tells every reader how often a text was changed, and is lost with the disk. A date in the far future is safe for more clients, but RFC 9110 forbids it.

**Elsewhere.** Three departures from RFC 9110 were in the same function. Asked with today's date, a folder gave one up to 194 days in the future. It now gives none after 2020, since a limit at the present would show its clock. A false `If-Match` beside a current `If-Modified-Since` gave 304, and `If-Range` with the folder's own date gave the whole file. Dates in conditions are now turned into tags, and `net/http` judges those.

**Cost.** A client that takes only newer files, and has its own times from a `HEAD` or from its clock, can still miss an edit of the same length. `rclone --update` is one. A `wget` mirror fetches a file at each run once it has followed about 150 changes to it.

**Test.** `folder.TestWhoeverComparesTheDateOfAHeadSeesEachEdit` and `folder.TestConditionsOnDatesFollowRFC9110`.
