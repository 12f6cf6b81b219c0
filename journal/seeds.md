# Seeds for tests of whole routers

## The problem

Several hundred tests start whole routers in virtual time. Each drew new keys, doors and orders of goroutines in every run, and started at the real date. Many may fail once in a hundred runs, so a run of all checks often failed somewhere, and three changes in five were refused for that.
A failure could not be played again either. [One](bugs/first-visit-after-an-old-disk-is-slow.md) had been repeated 400 times and guessed at twice, and its cause was not found.

## What a seed decides

`internal/harness/seeded` runs each such test again in a process of its own, with one thread. `.ci/overlay` changes some 20 lines of Go's library, which act only in that process.

| Source of chance | What is done |
| --- | --- |
| `crypto/rand` | `cryptotest.SetGlobalRandom` |
| `math/rand`, `select`, timers that are due together, maps | Each has a stream from the seed, which begins anew whenever the clock advances. So a stray draw has no lasting effect |
| The order of goroutines | The system's monitor takes the thread from none for 5 s. One that becomes ready runs first 3 times in 4, and one that has changed a file gives way 1 time in 8, both by the seed. Mutexes do not measure real time |
| Garbage collection | It runs only between the clock's steps, when all goroutines are blocked |
| The date | It follows from the seed, and lies within one year. So fresh seeds also try midnight |
| The times of files | Each step that uses the disk counts a millisecond from that date on |

The stored seed of a test is a hash of its name. Nobody chooses it, so a change to the code draws anew for the tests that it touches, and a bug of one run in a hundred still stops one change in a hundred. But the verdict of a commit now repeats, so whoever runs the checks before a merge sees what they will say.

## What failed on the way

| Step | What showed | Change |
| --- | --- | --- |
| No preemption | A test took 61 s in place of 1, since a command waited in the kernel for a lock that a router held | Waiting for a file's lock gives way to other goroutines |
| Files' times a thousand times closer to the start than in real time | Two writes a minute apart in virtual time fell into one millisecond, and `TestACopyHasNoHistoryFromItsFoldersEarlierUse` failed | A millisecond for each step. The steps' bounds are exact only since Linux 6.13 |
| Temporary files named by the seed | Runs of one seed met in `/tmp`, and drew again: 3 endings in 4 runs | Their names have no seed, and one length |
| `cp` with its output in a pipe | Real time decided when the pipe was read | In virtual time, a program's output is not read |
| A temporary folder for each process, and real `fsync` | Three heavy tests took 84 s, against 23 s without a seed. The longer path made each command link its way to the socket, and all routers waited for the disk in turn | `/tmp` itself, and no `fsync`: 22 s |
| Sets of pointers | 35 of 205 plays ended otherwise in a second run whose environment had another size. That moves the heap, and so the order in which a context cancels its children | Contexts, HTTP servers and the network in memory no longer go by addresses |
| A process for each bubble | A test with 40 bubbles was played 40 times | A process for each test |

Files that carry the virtual time itself would be truer. That was not tried, since every test would then run under other conditions than with a plain `go test`.

## What the first searches found

The code kept changing meanwhile. A play is one test or subtest with one seed.

| Tests | Plays | Failed |
| --- | --- | --- |
| All of `e2e` with fresh seeds, once in full, once without its longest test, and once in part | 1,070 | One by the harness, as above, and [two by a new bug](bugs/copy-is-always-due.md) |
| The newest of `e2e`, four times | 260 | 0 |
| All of `holders`, twice | 760 | 0 |
| All of `daemon`, 20 times | 1,000 | 0 |
| `TestABinIsSealedInAFolderThatIsNoLongerACopy`, before and after [its fix](bugs/history-begins-late.md) | 200 and 300 | 1 and 0 |
| `TestAnOldDiskBringsBackNothingThatWasWithdrawn`, before and after [its fix](bugs/first-visit-after-an-old-disk-is-slow.md) | 34 and 120 | 1 and 0 |

The stored seed of `TestFailureOnThePath/herald_falls_silent` failed alike in two checkouts, and none of 40 fresh ones did. The test was wrong: it seeks a download that passes a herald, and none of its 13 readers had one. It now goes on to further owners, and judges as before.

Since sets of pointers have had an order, 14 plays ended alike in four environments each, among them ten that had differed. All tests were not compared again.
Tests with real processes have no seed, and nor has the README's `go test -short`.

## A second search

Each test ran with fresh seeds on three commits in turn, and the more often the less it cost. A play is one test or subtest with one seed.

| Package | Tests with a seed | Plays | Seeds of the median test | Tests with ten or more | Fewest | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| `e2e` | 270 | 5,129 | 14 | 222 | 1 | 0 |
| `holders` | 225 | 4,566 | 18 | 219 | 5 | 1 |
| `daemon` | 47 | 882 | 17 | 47 | 13 | 0 |

So most tests still lack 20 seeds. One round of `e2e` takes 900 s of a core, and `TestACommandSucceedsOnlyOnceAnOldDiskCannotUndoIt` alone takes 200. Two thirds of the plays were on the first commit, 585d2b71.
The 35 tests that had changed since that one had 8 to 20 seeds each on the last, e4f4cac1.

The failure was [a test that raced](bugs/returning-followers-test-races-a-signpost.md). It failed more often than not, yet its stored seed passed, and so did its first fresh one. A new or changed test needs its 20 seeds before it is merged.
