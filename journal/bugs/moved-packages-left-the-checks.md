# moved-packages-left-the-checks

State: fixed. Rank 3. Harm: checks.

After the relay moved to `internal/stream`, its nine tests no longer ran under the race detector. After histories moved out of `mirror`, their tests no longer ran with 32 bits.

**Found by.** An independent review, by a model, which compared each test's package with that in 0.6.0.

**Cause.** `.ci/run` picks the packages for both steps by their paths.

**Fix.** Both steps name the new packages, which pass. No other package had dropped out. Two single tests had, by moving to `cli` and `e2e`, and they stay there.

**Test.** `internal.TestCILooksForRacesInEveryPackageThatStartsGoroutines`. Nothing guards the list for 32 bits.
