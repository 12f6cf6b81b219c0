# listing-omits-a-lost-file

State: fixed. Rank 3. Harm: wrong answer.

If somebody deleted or edited a file in a follower's copy, its listing of that folder lacked the file until it had been fetched again.

**Found by.** An independent test of the fixes for lost folders, by a model.

**Cause.** A listing was made from the disk.

**Fix.** A follower makes it from its record of the site's files, or from the site's list while it lags. The link to a lost file says that it is not available just now.

**Cost.** Each listing goes through the whole record in memory, and looks at no file.

**Test.** `holders.TestAFollowerShowsNoListingThatLacksALostFile`, which failed before.
