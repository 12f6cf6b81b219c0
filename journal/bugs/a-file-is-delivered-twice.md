# a-file-is-delivered-twice

State: fixed. Rank 3. Harm: wrong answer.

A file arrived twice if two commands sent it at once, if it was sent by another link while it waited, or if its inbox got a new folder.

**Found by.** An independent test of the writer's features, by a model.

**Cause.** The outbox knew a repeat only by the same link, and looked for it without a lock. An inbox's receipts lay only in its folder.

**Fix.** One file for one inbox is one delivery until its sender has been told "delivered". Commands take turns at adding, and an entry keeps all its links.
A new folder gets the old one's receipts. If that folder is gone, the router's own receipts put what comes again into `received before`. [The options](../inbox.md#repeats).

**Test.** `e2e.TestAFileArrivesOnceHoweverItIsSent`, `e2e.TestANewFolderGetsNothingAsNewThatTheOldOneHad` and `outbox.TestCommandsThatOverlapMakeOneDelivery`.
