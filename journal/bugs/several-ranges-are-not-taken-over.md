# several-ranges-are-not-taken-over

State: fixed. Rank 3. Harm: availability.

An answer with several ranges of a file was reset if its router was lost, although another had the folder.

**Found by.** An independent test of the web layer, by a model.

**Cause.** Each such answer had a random boundary between its parts, so no two were the same.

**Fix.** The boundary comes from the file's hash, which the answer states anyway.

**Test.** `folder.TestSeveralRangesAreAlwaysTheSameAnswer`. It replaces a test in which the reader was to join two different answers.
