# Checks that share the cores

`.ci/run` took 32 minutes on 32 cores, since its twelve steps ran in turn and most left most cores idle. The README's `go test ./...` took half an hour on two cores.

## The README's command

The whole suite needs 2,700 core-seconds, so no order fits it into five minutes on two cores. The command is now `go test -short ./...`, and slow tests are marked as long.

| Marked | Core-seconds | Seconds on two cores |
| --- | --- | --- |
| The 536 tests of over a second | 661 | 556, on cores that others used too |
| And 197 of over a third of a second | 456 | 257, on a busy machine |
| And 71 that were added or missed | 404 | **218**, on a busy machine |

Each row is one run without root and with an empty build cache. The first two each had one failing test, which was then fixed. Building, vetting and linking alone took 360 core-seconds in another run. We had guessed that the first row would do, from 237 s with a warm cache.

`-short` had already meant something: the race detector, the 32-bit build and the quick check used it to leave out the heaviest tests. Reusing it would have taken 500 tests from the race detector. So those three have the switch `WICK_SKIP_HEAVY`, which leaves out what `-short` used to.

## Lanes

A *lane* is a list of steps that run in turn on a range of cores.

| Cores of 32 | First | Then |
| --- | --- | --- |
| 2 | The README's command, and the Debian package | |
| 12 | The tests that have deadlines, 32 bits, and the emulated boards | |
| 18 | The race detector and fuzzing, and at a lower priority simulations, linters and builds | |
| Those 30, at a lower priority | Seeded tests | |
| 8 | | The real mesh |
| 24 | | The audit, four plans at a time |

Real routers and browsers share their cores only with the seeded tests, which had always run beside them.
Each package's tests have a network of their own. In a shared one, the routes that one package's routers added failed another's tests.
The real mesh and the audit come last, with nothing beside them.

Single runs of the steps on a busy machine took these core-seconds. With about 4,700 guessed for the seeded tests and the race detector's whole routers, the first half has 13,000, or seven minutes of 32 full cores. The real mesh takes seven more.

| Step | Core-seconds |
| --- | --- |
| `test-timed` | 1,997 |
| `race-parts` | 1,950 |
| `sim-steady` and `sim-islands` | 877 and 323 |
| `fuzz` | 910 |
| `32bit` | 627 |
| `readme` | 404 |
| `cross`, `arm`, `programs`, `lint` and `package` | 348, 301, 232, 157 and 143 |

## Options that lost

- At first, builds and seeded tests ran on all cores under `SCHED_IDLE` (06fd7ace). In the first whole run, on a machine that other work overloaded too, unrelated tests stood still for up to 90 s and then failed in the same second.
  We suspect that a build was kept from the processor while it held up the file system's journal, but did not prove it. Nothing now runs below the priority that the seeded tests always had.
- One queue for all steps, longest first, packs best. But it puts real routers beside 32 processes of the race detector, and one late page fails the whole run.
- The second half leaves most cores idle: the audit's plans used 0.4 to 2.6 cores each, on average. Simulations could run there, but [the comparison with the real mesh](unsteady-tests.md) has the least margin of all checks.
- Splitting `cli`, `e2e` and `node` into a process for each test was not needed, since their tests already run in parallel.

## Nothing was dropped

Both scripts ran with a stand-in for `go` that noted each package, flag, simulation and plan. All 364 calls of the old one were among the 369 of the new, but for the path of the earlier release. The five more are downloads, builds and a second report of skips.
`internal.TestCIRunsTheSameStepsOnLargeAndSmallMachines` keeps every step in both schedules.

## Whole runs

| Run | First half | All | Result |
| --- | --- | --- | --- |
| Beside other work for five minutes | 704 s | 1,150 s | [One test ran out of time](bugs/forwards-use-up-a-tests-time.md), and another timed out under the race detector |
| Quiet, with the race detector's whole routers after its parts and the fuzzing | 643 s | **1,072 s** | [One page of the audit was late](bugs/return-plan-answers-late.md) |

That misses the 15 minutes. The first half took 13,500 core-seconds, and its last 130 s used only the race detector's 18 cores. To give that step the idle cores has not been tried.

## Later whole runs

| Commit | Time | What failed |
| --- | --- | --- |
| 4b1096cd, on another machine | 1,047 s | One plan of the audit. Its name was cut from the log, so failures are now repeated at the end |
| "node: turn slot keys off until they pass their gate" | 1,131 s | A race in a new test. The host took 41% of the processor during the last two steps, and `disks`, `followers` and the comparison with the simulator failed |
| "replica: record a follower that goes back", the last two steps only | 447 s | `upgrade-followers`, through [a fault of its check](bugs/audit-misses-news-that-crosses-a-split.md) |
| "audit: know that a router can carry a signpost across a split" | About 1,190 s | A finding of the linter, and a browser test that took the random check word "claim" for jargon |
| "journal: record the whole runs of the checks", with nothing else running | About 1,170 s | The plans [`return`](bugs/return-plan-answers-late.md) and [`followers`](bugs/followers-refuse-a-twice-edited-page.md) |
