# tests-pass-by-skipping

State: open. Rank 3. Harm: checks.

Without root, or without the programs that they drive, the tests of browsers, the network interface, home networks, recipes and packages are skipped, and a plain `go test ./...` passes without saying so. `.ci/run` names each of them, and fails on them as root.

**Found by.** A review of the project's history, by a model.

**How it showed.** `go test -v ./...` lists them as SKIP. The test of ssh also skips itself if ssh fails without the mesh. A test that runs itself again in namespaces even passes when that second run is skipped.

**Cause.** The tests must pass for a contributor who has neither root nor those programs, and `go test` prints nothing of a package that passes.

**Fix.** Only in part. `.ci/run` passes the results through `internal/harness/skips`, which lists every skip with its reason, also those of a second run. As root, any skip fails the step, unless it is a known bug or a long test with a flag of its own.

**Tried and failed.** A plain `go test ./...` can only pass or fail, and it must pass without root.

**Test.** `skips.TestEverySkipIsNamedAndNoFailureIsLost`. `internal.TestThisMachineRunsEveryTest` names what a machine lacks. It is expected to fail there, and passes as root with every program installed.
