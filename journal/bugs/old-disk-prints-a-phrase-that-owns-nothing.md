# old-disk-prints-a-phrase-that-owns-nothing

State: fixed. Rank 2. Harm: wrong answer.

On a disk from before the first site, `wick keys phrase` made a new phrase and said that it owns the member's sites.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Sites that friends had given back, and that waited for their keys, were not counted.

**Fix.** Beside such sites no phrase is made unasked. One that is shown says that it does not own them, or may not.

**Elsewhere.** Until a friend has given the pages back, the disk cannot know of those sites.

**Cost.** None.

**Test.** `e2e.TestAnOldDiskMakesNoPhraseThatPassesForItsSites`.
