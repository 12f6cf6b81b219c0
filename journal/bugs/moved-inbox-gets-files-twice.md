# moved-inbox-gets-files-twice

State: fixed. Rank 1. Harm: wrong answer.

If you moved an inbox while it was collecting from a second router, some files came to both folders.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** The command copied the receipts before the router had stopped writing to the old folder.

**Fix.** The router copies them again once the old folder's collectors have ended, and only then collects into the new one.

**Cost.** The new folder has the old one's path until then. An old disk that hangs for 20 s counts as lost.

**Tried and failed.** The first fix kept that path only in memory, and a reviewer saw that a kill would lose it.

**Test.** `e2e.TestAnInboxThatMovesGetsNothingAgainThatCameMeanwhile`.
