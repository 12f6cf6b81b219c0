# join-before-publish-swaps-histories

State: fixed. Rank 1. Harm: wrong answer.

If a second router joined a recovered site before its folders were published again, a restore could give another folder's files.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [The first fix](recovery-swaps-two-folders-histories.md) looked at the disk only for the first offer after joining, which was then empty.

**Fix.** It looks whenever a folder that the last offer lacked would go to the top.

**Cost.** A second router whose disk hangs takes no new links after such an offer, until the disk answers.

**Tried and failed.** Nothing.

**Test.** `e2e.TestEachFolderKeepsItsHistoryUnderANewFirstRouter/joined_first`.
