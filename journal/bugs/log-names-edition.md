# log-names-edition

State: fixed. Rank 2. Harm: exposure.

When an edition could not be read or written, as on a full disk, the router's log named the block.

**Found by.** The audit, in its plan `merges`.

**Cause.** The system's error was logged, and the file is named after its block.

**Fix.** Only `wick status` has that error.

**Test.** `e2e.TestTheLogNamesNoSiteWhoseEditionCannotBeStored` failed before the fix.
