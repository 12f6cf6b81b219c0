# history-begins-late

State: fixed. Rank 3. Harm: availability.

A new second router's history began up to 5 seconds after it was in step, so a restore to those seconds was unsure of every file.

**Found by.** A run of `.ci/run`, in which `e2e.TestABinIsSealedInAFolderThatIsNoLongerACopy` failed. It failed so in 3 runs of 300, with "the history begins at" a second after the time that it restored.

**Cause.** A copy's evidence counts only once its book has been read, and the book is first read within a second of the copy's first record. Nothing then asked for the evidence again. So it waited for the first holder's next word, and those are about 5 seconds apart while nothing changes.

**Fix.** Reading the book of a running copy has the follower note its evidence at once. That also holds when the book is read again, which ends a span. It costs one more look at the copy.

**What failed.** Two guesses were wrong: that a wait of 30 seconds had run out, and that the router's witnesses had answered late. A seed that failed showed the time vouched for a second before the first evidence.

**Test.** `history.TestAHistoryBeginsWithoutAFurtherWordOfTheFirstHolder`.
