# upgrade-holds-back-plain-tex

State: fixed. Rank 2. Harm: availability.

A TeX file with a comment such as `% Preamble` was held back as naming somebody, and so were poems separated by `%%`. This was in no release.

**Found by.** An independent test of upgrades, by a model: 10 of 13 such files were no longer served.

**Cause.** [A wider search for names](names-that-no-pattern-finds.md) gave those comments to rules that know only the labels of web pages. That cost had not been measured.

**Fix.** That part of the search was taken out again.

**Test.** `metadata.TestANameInTheMiddleOfACommentIsFound` has both files.
