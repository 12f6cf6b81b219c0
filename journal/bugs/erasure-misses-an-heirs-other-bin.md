# erasure-misses-an-heirs-other-bin

State: fixed. Rank 2. Harm: exposure.

After a takeover, `history erase --now` did not say that another folder's bin on that router kept the same text.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [The search of other folders](erasure-misses-a-folders-former-copy.md) asked only second routers.

**Fix.** It finds each folder's keepers as every other command does, and so also the router's own former bin.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnErasureAfterATakeoverNamesItsTextInAnotherFoldersBin`.
