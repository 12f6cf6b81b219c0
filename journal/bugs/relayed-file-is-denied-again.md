# relayed-file-is-denied-again

State: fixed. Rank 2. Harm: wrong answer.

A second router could relay a new page to a reader, and answer 404 for it once the first router had failed.

**Found by.** [The model of second routers](../replica-model.md).

**Cause.** "No file" stayed on its list of earlier states that it may show when a relay fails.

**Fix.** A follower relays no page while its path is on that list. At first a relay took the path off, which [left the page at 503](../uncopied-edits.md) if the first router then failed.

**Cost.** A reader of a new file waits at a follower until that has copied it, for up to 9 s, as at the first router.

**Test.** `holders.TestAFollowerThatHasRelayedANewFileNeverDeniesIt` and `holders.TestAReaderHastensNoEditThatOnlyTheFirstHolderHas`.
