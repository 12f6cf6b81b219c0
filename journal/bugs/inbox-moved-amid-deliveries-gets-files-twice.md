# inbox-moved-amid-deliveries-gets-files-twice

State: fixed. Rank 2. Harm: wrong answer.

A file that was being stored as its inbox moved ended up in both the old folder and the new.

**Found by.** An independent test of the operator's tools, by a model. That was so for 4 of 778 and 3 of 1,066 files.

**Cause.** The new folder took the old one's receipts once its collectors had ended, but did not wait for uploads. It also took deliveries before it had those receipts.

**Fix.** It waits for both, and answers nobody until then. An inbox that has been withdrawn begins no request.

**Cost.** After a move, deliveries wait for the old disk, for as long as collections did already.

**Tried and failed.** Nothing.

**Test.** `daemon.TestAMovedInboxWaitsForWhatItsOldFolderIsStoring`.
