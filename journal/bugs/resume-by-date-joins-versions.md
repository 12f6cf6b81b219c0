# resume-by-date-joins-versions

State: fixed. Rank 3. Harm: wrong answer.

A program that resumed a download with `Range` and `If-Unmodified-Since` got the rest of a later version.

**Found by.** An independent test of folders, by a model.

**Cause.** Go's server ignores that field unless it is given the file's time, which wick keeps to itself.

**Fix.** Such a request gets 412 unless its date is one that stands for the present content. Without `Range` the field is still ignored, since the dates are made up and no parts are joined.

**Test.** `folder.TestAChangeThatKeepsSizeAndTimeIsSeen`.
