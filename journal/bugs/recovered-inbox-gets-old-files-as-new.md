# recovered-inbox-gets-old-files-as-new

State: fixed. Rank 1. Harm: wrong answer.

After an inbox was recovered on another computer, manuscripts that had been collected before came back as new submissions.

**Found by.** An independent test of inboxes, by a model, on real routers.

**Cause.** Only the router's own receipts chose `received before`, and they were lost with the computer. `e2e.TestASecondRouterTakesSealedDeliveries` even expected this, against the manual.

**Fix.** The second router's mark that a delivery was collected counts as a receipt too.

**Cost.** None.

**Tried and failed.** Nothing else was tried.

**Test.** `inbox.TestWhatWasCollectedBeforeNeverPassesForNewOnAnotherComputer`, and that test, which now expects what the manual says.
