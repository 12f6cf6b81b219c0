# old-disk-has-the-keys-again

State: fixed. Rank 2. Harm: exposure.

After `wick keys remove`, an old disk had the phrase again, and nothing said so.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The removal left no trace outside the disk.

**Fix.** It adds an item to the sealed copy, and waits for a friend or says "only on this disk". An earlier disk that still has keys shows a remark until they are removed again. Nothing is erased unasked, since the paper may be lost.

**Tried and failed.** A grant was planned. It would have needed the keyring, which a running router never reads, and would have made the command exit with 3 on a stopped router.

**Cost.** The command takes a few seconds longer.

**Test.** `e2e.TestAnOldDiskTellsOfEachChangeThatGivesNoNotice`.
