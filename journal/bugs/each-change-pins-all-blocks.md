# each-change-pins-all-blocks

State: fixed. Rank 3. Harm: crash or hang.

Each block that a command changed kept a whole old copy of the router's state in memory, until the next start.

**Found by.** A stress test with many blocks, by a model.

**How it showed.** After `wick serve` on each of 300 blocks, a router had 126 MiB, against 18 MiB after a restart. Giving 150 of 300 blocks a reader's link added 59 MiB.

**Cause.** The node keeps a function for each block that says whom it admits. That function pointed into the state's array of blocks, and was replaced only when its own block changed.

**Fix.** `Daemon.holding` copies its block. The same 150 commands then add 1 MiB.

**Test.** `daemon.TestAHeldBlockKeepsNoOldStateAlive` fails without the fix.
