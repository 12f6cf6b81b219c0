# power-cut-mirror-keeps-withdrawn-files

State: fixed. Rank 3. Harm: exposure.

After a loss of power, a mirror took the files that it had just written for the member's own, and `--delete` left them.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** A file's name could be durable before its line in the record was.

**Fix.** Files are announced durably, beside the record, before they take their names. The next pass records each announced file that it finds with that content. A receipt also counts the files under its path that the record lacks.

**Cost.** One more sync for each batch of files. On a full disk, files take their names unannounced.

**Tried and failed.** An unsynced line in the record for each file was built first. It did nothing for a loss of power, and made the record grow by 272 bytes an edit where a test allows 200.

**Test.** `mirror.TestAFollowerThatWasKilledKnowsTheFilesThatItHadJustWritten` and `history.TestAReceiptTellsOfFilesThatTheLedgerLacks`.
