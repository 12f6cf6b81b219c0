# environment-lifts-the-visitors-check

State: fixed. Rank 3. Harm: exposure.

With a variable that was meant for tests in its environment, a router let visitors reach programs from loopback unasked. No release had it.

**Found by.** Reading, by a model.

**Cause.** Tests start real routers, which must need no root, and a variable was the shortest way to tell them so. Every build obeyed it.

**Fix.** It is a variable of the Go package, which tests set, and have the linker set in the program that they build.

**Tried and failed.** Nothing else was built. `--insist=local` in each test's command would have hidden from those tests what a plain `wick serve` does.

**Cost.** A program that is given to the end-to-end tests by `-wick` has the real check, so tests that serve a program then need root.

**Test.** `internal.TestTheProductNamesNoVariableThatItsManualPageLacks`.
