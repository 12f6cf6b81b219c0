# erasure-misses-a-file-that-is-saved-twice

State: fixed. Rank 1. Harm: exposure.

If you replaced a file, had it erased, and saved it again while a slow second router was still copying the replacement, the withdrawn text stayed in the bin. The command had exited with 0.

**Found by.** An independent test of folders and histories, by a model, on real routers.

**Cause.** The erasure judged each version a week later, by the change that had ended it in the copy. That was the second save, which the order had not seen.

**Fix.** A version is judged by its beginning and by the order's marks, once, when the order arrives. One that still lies at its name is on the list too, and the erasure lasts until it has gone. See [Erasures by receipt](../erasures-by-receipt.md).

**Cost.** The command waits up to 30 s for an outdated file of that path which is on its way, and then exits with 3.

**Tried and failed.** To refuse the order while a version lies at its name was weighed. A full disk could then never be freed by an erasure.

**Test.** `history.TestAnErasureTakesAVersionThatASlowCopyEndsOnlyByALaterChange` and `e2e.TestErasuresTakeJustWhatWasWithdrawnInDrawnStories`.
