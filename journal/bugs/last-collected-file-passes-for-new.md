# last-collected-file-passes-for-new

State: open. Rank 3. Harm: wrong answer.

If an inbox's computer is lost for good in the moment after it has collected a delivery from its second router, the recovered inbox shows that delivery as new.

**Found by.** Repeats of `e2e.TestASecondRouterTakesSealedDeliveries`, by a model. That test killed the first router as soon as it saw the files. It now waits until the second router has heard.

**Cause.** The file is stored first, and the second router is told afterwards. If that word is lost together with the first router's disk, nobody knows that the file was collected.

**Tried and failed.** Nothing was built. Telling first would put a file that nobody has seen under `received before`, which is worse. A mark before and another after would let such a file be named as doubtful, for one more round trip and a change of the spool's format.

**Test.** `inbox.TestWhatWasCollectedJustBeforeALossNeverPassesForNew` is expected to fail.
