# erasing-now-leaves-a-staged-version

State: fixed. Rank 2. Harm: exposure.

A second router that was retired while it copied kept a whole text among its unfinished files, and an erasure of that path exited with 0.

**Found by.** An independent test of the receipts, by a model, on real routers.

**Cause.** A copy keeps a later edition's files without their names until all have come. Only a copy that goes on following tidies those, and no receipt looked at them.

**Fix.** The receipt of a copy that does not follow just now counts them, and the command fails and says where they lie.

**Cost.** The router's member must delete them by hand, also if they are of another path.

**Tried and failed.** A first form looked only in copies that do not run, and so missed a retired one. To delete them at any erasure was weighed. Nothing says whose they are, and one may be the only copy of an edit.

**Test.** `history.TestAReceiptTellsOfFilesThatTheLedgerLacks` and `cli.TestAnErasureFailsOnWhateverAReceiptLeaves`.
