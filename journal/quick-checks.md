# Checks that share the cores

`.ci/run` took 32 minutes on 32 cores, since its twelve steps ran in turn and most left most cores idle. The README's `go test ./...` took half an hour on two cores.

## The README's command

The whole suite needs 2,700 core-seconds, so no order fits it into five minutes on two cores. The command is now `go test -short ./...`, and every test that took over a second is marked as long.

`-short` had already meant something: the race detector, the 32-bit build and the quick check used it to leave out the heaviest tests. Reusing it would have taken 500 tests from the race detector. So those three have the switch `WICK_SKIP_HEAVY`, which leaves out what `-short` used to.

## Lanes

A *lane* is a list of steps that run in turn on a range of cores.

| Cores of 32 | First | Then |
| --- | --- | --- |
| 2 | The README's command | |
| 12 | The tests that have deadlines, 32 bits, and the emulated boards | |
| 18 | The race detector, and fuzzing | |
| Those 30, when idle | Seeded tests, simulations, linters and builds | |
| 8 | | The real mesh |
| 24 | | The audit, four plans at a time |

Steps with deadlines never share cores with each other. The rest run under `SCHED_IDLE`, which gives way at once to a router that wakes, so no core stays idle while there is work.
The real mesh and the audit come last, with nothing beside them.

## Options that lost

- One queue for all steps, longest first, packs best. But it puts real routers beside 32 processes of the race detector, and one late page fails the whole run.
- The second half leaves most cores idle: the audit's plans used 0.4 to 2.6 cores each, on average. Simulations could run there, but [the comparison with the real mesh](unsteady-tests.md) has the least margin of all checks.
- Splitting `cli`, `e2e` and `node` into a process for each test was not needed, since their tests already run in parallel.

## Nothing was dropped

Both scripts ran with a stand-in for `go` that noted each package, flag, simulation and plan. All 364 calls of the old one were among the 369 of the new, but for the path of the earlier release. The five more are downloads, builds and a second report of skips.
`internal.TestCIRunsTheSameStepsOnLargeAndSmallMachines` keeps every step in both schedules.
