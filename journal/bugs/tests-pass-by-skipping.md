# tests-pass-by-skipping

State: open. Rank 3. Harm: checks.

Without root, or without the programs that they drive, the tests of browsers, the network interface, home networks, recipes and packages are skipped, and `go test ./...` still passes.

**Found by.** A review of the project's history, by a model.

**How it showed.** `go test -v ./...` lists them as SKIP. The test of ssh also skips itself if ssh fails without the mesh.

**Cause.** The tests must pass for a contributor who has neither root nor those programs. `.ci/run` installs them only as root on Debian, and otherwise names what is missing.

**Tried and failed.** Nothing. A mode in which every such skip fails is left to try.

**Test.** `internal.TestThisMachineRunsEveryTest` names what a machine lacks. It is expected to fail there, and passes as root with every program installed.
