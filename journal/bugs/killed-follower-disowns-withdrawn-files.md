# killed-follower-disowns-withdrawn-files

State: fixed. Rank 2. Harm: exposure.

A second router that was killed while it copied took the files that it had just written for its member's own. If the site had withdrawn them meanwhile, they stayed for good, and an erasure exited with 0.

**Found by.** An independent test of folders and histories, by a model, on real routers.

**Cause.** A round's lines were held back from the record while its files already had their names.

**Fix.** Files are announced durably, beside the record, before they take their names. The next pass records each announced file that it finds with that content. A receipt also counts the files under its path that the record lacks.

**Cost.** One more sync for each batch of files. On a full disk, files take their names unannounced.

**Tried and failed.** An unsynced line in the record for each file was built first. It did nothing for a loss of power, and made the record grow by 272 bytes an edit where a test allows 200.

**Test.** `mirror.TestAFollowerThatWasKilledKnowsTheFilesThatItHadJustWritten` and `history.TestAReceiptTellsOfFilesThatTheLedgerLacks`.
