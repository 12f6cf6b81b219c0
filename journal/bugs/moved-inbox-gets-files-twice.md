# moved-inbox-gets-files-twice

State: fixed. Rank 1. Harm: wrong answer.

If you moved an inbox while it was collecting from a second router, some files came to both folders.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** The command copied the receipts before the router had stopped writing to the old folder.

**Fix.** The router copies them again once the old folder's collectors have ended, and only then collects into the new one.

**Cost.** If the old disk hangs, collection waits for 20 s. Such files then come as "received before", as they do if the router is killed just then.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnInboxThatMovesGetsNothingAgainThatCameMeanwhile`.
