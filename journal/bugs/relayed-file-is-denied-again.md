# relayed-file-is-denied-again

State: fixed. Rank 2. Harm: wrong answer.

A second router could relay a new page to a reader, and answer 404 for it once the first router had failed.

**Found by.** [The model of second routers](../replica-model.md).

**Cause.** "No file" stayed on its list of earlier states that it may show when a relay fails.

**Fix.** A relay that succeeds takes the path off that list.

**Cost.** Such a page now gets 503 until somebody has its bytes.

**Test.** `holders.TestAFollowerThatHasRelayedANewFileNeverDeniesIt`.
