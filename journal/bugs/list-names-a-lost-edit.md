# list-names-a-lost-edit

State: fixed. Rank 1. Harm: wrong answer.

If the first router failed just after an edit, a second router listed the new version while it served the earlier one, and `wick mirror` failed for that file.

**Found by.** An independent check of a record of readers' requests under faults, by a model. One list had the new hash, and 19 later readings got the earlier page.

**Cause.** A list waited until the follower had stopped showing earlier versions, but only for as long as the first holder was there. It then named the whole edition.

**Fix.** Lists, feeds and the parts that mirrors fetch come from [the same edition as pages](../whole-editions.md). A mirror then gets that whole, and is told that the first router may have later files.

**Not built.** To refuse the list. A mirror would fail for the whole night after a laptop was closed just after an edit.

**Cost.** None beyond that of whole editions.

**Test.** `holders.TestAListHasNoEditThatNoRunningRouterHas` and `folder.TestAFollowerAnswersEveryReaderFromTheEditionThatItOffers`.
