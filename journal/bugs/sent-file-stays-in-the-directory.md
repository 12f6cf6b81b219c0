# sent-file-stays-in-the-directory

State: fixed. Rank 2. Harm: exposure.

Closing `wick browse` while its form for an inbox waited left a plain copy of the file in the router's directory for good. No release had this.

**Found by.** An independent test of the fixes for browsers, by a model, in 2 of 2 runs.

**Cause.** Only the request that had made the copy removed it, and the program ends without waiting for that.

**Fix.** Whoever has such a copy shares a lock. While nobody holds it, the router removes those copies each time that it looks at its outbox, and so does a home page that starts. That covers a killed program too, and a document that is sent as a page.

**Cost.** One more listing of the directory at each such look.

**Tried and failed.** The commits have no other attempt.

**Test.** `outbox.TestACopyThatAnEndedSenderLeftIsRemoved`.

**A mistake on the way.** The sweep at first crashed the home page of a newcomer, who has no directory yet. `e2e.TestAWriterNeedsNoCommandAfterTheFirstStart` showed that.
