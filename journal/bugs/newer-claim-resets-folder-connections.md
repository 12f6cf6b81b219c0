# newer-claim-resets-folder-connections

State: fixed. Rank 3. Harm: availability.

After `wick holder remove` or a rekey, a connection that a client had kept to a folder was reset at its next request.

**Found by.** An independent test of [the fix for retirements](retiring-a-holder-resets-everybody.md), by a model.

**How it showed.** All 28 kept connections to a folder ended at each rekey, while those to a program went on.

**Cause.** A folder's tags change with the claim, so the router makes its service anew. A connection went on only with the very service that had accepted it.

**Fix.** Each later request goes to the service that has succeeded that one, unless the folder was withdrawn in between.

**Test.** `e2e.TestRetiringAHolderKeepsTheFirstHoldersConnections` now asks twice on one connection, and fails without the fix.
