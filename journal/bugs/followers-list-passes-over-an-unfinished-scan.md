# followers-list-passes-over-an-unfinished-scan

State: fixed. Rank 2. Harm: wrong answer.

`wick mirror` could say "up to date" with older files from a second router, while the first router was still hashing an edit or waiting for a new folder to fill.

**Found by.** Reading, by a model.

**Cause.** A follower took the first holder's answer for a finished scan, whatever had come of it.

**Fix.** The answer names the folders in which the scan has seen more than the edition shows. The follower asks again for 15 s, and then marks its list as [unchecked](mirror-is-up-to-date-on-a-followers-word.md).

**Cost.** Such a list takes up to 15 s longer, and the command may exit with 4.

**Test.** `holders.TestAFollowersListWaitsUntilTheFirstHolderHasJudgedItsFolder`.
