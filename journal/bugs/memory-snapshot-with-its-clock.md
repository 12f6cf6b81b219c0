# memory-snapshot-with-its-clock

State: open. Rank 3. Harm: wrong answer.

A virtual machine that is put back with its memory, and whose clock has not been set since, can print a revoked link as good while its router is stopped.

**Found by.** What is left of [memory-snapshot-passes-unnoticed](memory-snapshot-passes-unnoticed.md).

**Cause.** Its disk, memory and clock are all as they were. The command does say that the mesh could not be asked.

**Tried.** To trust no stopped router [was built and undone](../unchecked-routers.md).

**Test.** `home.TestAMachineThatIsPutBackWithItsClockGivesOutNoRevokedLink` is expected to fail.
