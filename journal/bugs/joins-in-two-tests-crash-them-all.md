# joins-in-two-tests-crash-them-all

State: fixed. Rank 2. Harm: checks.

Two tests in virtual time that joined a site at the same instant could crash the whole test program.

**Found by.** A model that repeated the new tests of erasures. It crashed in the 14th round of nine tests, and in the second of twelve stories.

**Cause.** Commands in one process share a lookup of the same path while it is under way. `wick second-router join` and `wick inbox` look up the home directory, which all tests share, and no channel may pass from one virtual clock to another.

**Fix.** That lookup is not shared.

**Cost.** Those commands wait without a limit for a home directory that hangs.

**Tried and failed.** Nothing.

**Test.** Only repeated runs of `e2e.TestErasuresTakeJustWhatWasWithdrawnInDrawnStories` show it.
