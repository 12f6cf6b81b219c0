# seen-edit-is-taken-back

State: fixed. Rank 1. Harm: wrong answer.

A reader saw an edit at the first router, which then failed. Readers got the version before from a second router, for as long as the first stayed off.

**Found by.** It is the part of [follower-alone-serves-old-files](follower-alone-serves-old-files.md) that a price removes.

**Cause.** An edit was served before followers had it, and up to 15 s before the signpost that stops them.

**Fix.** [No holder shows a change before it is published](../publishing-a-change.md).

**Cost.** A reader of a file that has just changed waits for its copy, or for up to 15 s if a second router has just left.

**Test.** `holders.TestAFollowerAloneGivesNothingOlderThanAReaderHasSeen`, `holders.TestAFollowerStopsTheOthersBeforeItShowsWhatTheFirstLeftUnpublished`, `holders.TestAFollowerListsNoVersionThatItDoesNotShowYet` and `holders.TestReadersNeverGetAnEarlierVersionAfterALaterOne`.
