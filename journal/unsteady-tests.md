# Tests that failed now and then

Each had failed once or twice without explanation, and passed when it was run again. Two were faults of the router, and one of the audit.

## The monthly cap

We guessed at a slow disk or a busy processor. But 38 runs on a core that it shared with busy loops all passed. With four copies on one core and no loops, 2 of 24 failed:
the router had passed a cap of 5 MB by 1.6 and 1.8 MB. It had granted a fast download a large window, and credit cannot be taken back.
A flow's window is now at most a sixteenth of what is left of the cap. In 72 runs the cap was then passed by 0.3 MB at most.

## Every kind of event

`lab/run.TestEveryKindOfEventOnTwoMachines` failed in 2 of about 110 runs that had enough processor time, with fetches from one router that took over 12 s.
The report blamed a starved reader, so we suspected the daemon's admission. That was wrong: routers that always believed themselves starved passed six runs of six.
The report's figure also counts the time that streams wait for a place in a link's window.

The same workload fails in the simulator, where a seed can be traced. An outage had cut the window to two places, each held for 4 s. Those places went mostly to new streams.
Each of them tried the first plan, which the forger swallowed. A retry got through at once, but none was given a place for 12 s. The window also kept its narrowness when the block's claim was replaced.

| Change | Seeds with a failed fetch | Slowest fetch of the others, s |
| --- | --- | --- |
| None | 3 of 199 | 11.1 |
| A replaced claim opens the window again | 2 of 199 | 10.9 |
| In a cut window, a first hello takes the second plan | 0 of 199 | 10.3 |
| In a cut window, a first hello takes random heralds by `vary` | 1 of 199 | 8.8 |
| That, and the window opens again | 2 of 499 | 11.6 |
| **The same, by `stray` after two rounds** | 0 of 499 | 9.8 |

The second plan has a detour, and so sends half as many knocks again to a site that may be overloaded. The chosen change sends none more. The counts are small, so the last rows differ by little more than chance.

With three such labs on one core, every run fails, since the core cannot carry them. A starved router then serves its newest connections first, and a dozen older ones can wait until their deadline. That is unchanged.

We looked for another cause later, and found none. A run takes 14 s of processor time, most of it in the 12 s of its load.

| Labs side by side | Cores | Runs that failed |
| --- | --- | --- |
| 4, beside a simulation at a low priority, each with only 4,000 ports for the system to hand out | 4 | 0 of 20 |
| 2 | 1 | 0 of 4 |
| 3 | 1 | 6 of 6, with 5 to 60 failed pages of 185 |

In each failure the report blamed starved readers most, for 8 to 11 s a page. So the test needs half a core, and with less it shows [an open bug](bugs/starved-routers-refuse-and-reset.md). No run met an address in use.

The shaper's tests could meet one. They use the routers' addresses, and took any port that was free at the first, although a real run beside them might hold it at the second.
With 40 ports of 400 held as runs hold them, a test failed so in 1 of 40 runs, where about 4 were expected. Both now take their port from `shape.ReservePort`, and it then failed in none of 40.

## The audit's short plan

On a machine with a load over 100, it reported requests as unanswered that had lasted from 0 to 7 s. Its steps had run so late that they began requests after the plan's end,
and all clients were cut off at one fixed time. Each now has 45 s from its own start or the plan's end, whichever is later. This was found in the failed run's record, and not provoked again.

## A machine that lost 40% of its time

Three tests failed in one run of `go test ./...` on a virtual machine whose host took 25 to 44% of its processor time. The same commit had passed there half an hour before.

| Test | Cause | Change |
| --- | --- | --- |
| `e2e.TestARouterOutOfDescriptorsSaysSoAndObeysCommands` | It read the log as soon as the status told of a shortage, but the log tells only of the first refusal. The line came later. | It waits for the line, and still wants exactly one. |
| `audit.TestPromisesHoldThroughTheShortPlan` | The check **revoked** failed, and its row was not kept. Ten runs gave it only 2 to 7 cases, all by chance, and a check with none fails. That was taken for the cause, but it was probably [the one below](#a-revocation-that-nobody-had-stored). | The plan now tries every revoked link, which gave 21 to 25 cases. The message says when a check had nothing to judge. |
| `run.TestEveryKindOfEventOnTwoMachines` | A starved reader held two pages back for 11 s. | [It holds back less](bugs/starved-reader-holds-back-too-much.md), and simulations give way. |

Thirteen packages that run in virtual time take about 1,900 of the suite's 3,000 core-seconds, and all start at once, beside the real routers. They now lower their own priority (`internal/harness/background`).
Beside ten of them on two cores, the lab's test took 62 to 76 s before that and 37 to 40 s after, and the short plan 80 to 98 s and 54 to 62 s. All twelve runs passed.

A stand-in for the host then took 40% of those two cores, in bursts of 20 ms. The lab's test failed every run, with 53 and 104 failed pages before the change and 6, 19 and 59 after. The short plan failed one run of two before, and one of three after: a request reached a router 2.1 s after it was cut off, where 2 s are allowed.
So two cores that are crowded and robbed at once are still too few. With one such core to itself, the lab's test passed 5 runs of 5, and 4 of 4 beside up to nine busy loops.

## A revocation that nobody had stored

The short plan then failed **revoked** again, on busy cores, with three breaches. Its router 7 revokes a link while it is cut off, is killed 3.7 s after it has rejoined, and returns on an old disk. Requests that had begun just before waited, and reached it.
The check judged them by their start, when that router still knew. But a revocation outlasts an old disk only once a friend has stored it, and here that took 2.2 to 3.8 s from the rejoining. Where that time goes was not traced.

A model that had not changed the check played the plan 26 times, and the old check failed five. In 18 runs it watched the friends' disks:

| A friend stored the revocation | Runs | A revoked request got through |
| --- | --- | --- |
| Yes | 8 | 0 |
| Never | 10 | 3 |

Such a request is now judged when it arrives, like one that begins after the return, and all 26 records pass. That leaves a gap: the check takes a friend to know only after 15 s, so this plan no longer judges that return. The plan `old-disks` does. To close the gap, the record would have to say when a friend has stored the news.

In 44 further runs, whose routers waited 26 to 51 times as long as they ran, **alone** failed four times and **informed** once had nothing to judge. **alone** allows 2 s, and a starved tunnel waits for up to 5 s. That limit was left as it is.

## A search for the rest

CI then failed two tests of the daemon that had passed a full run on the same commit. Both were right: [a receipt for lost input](bugs/connect-succeeds-after-an-early-reset.md), and [a page of an odd size](bugs/answer-without-length-has-odd-size.md).
Each needed one goroutine to overtake another, so two models looked for more of that kind. One crowded the commands' tests onto six cores. The other built its tests with a runtime that sleeps at random, for up to 300 ms, before it runs a goroutine, and with a disk that takes 1.3 s for one sync in four. It ran over 12,000 test processes.

| Test | Failed before | Cause | Change |
| --- | --- | --- | --- |
| `homenet.TestTheGatewayIsAskedForAPort` | 2 of 3 | [The router's](bugs/slow-gateway-keeps-the-port.md) | The router is mended |
| `e2e.TestRetiringAHolderKeepsTheOthers` | 1 of 100 | Probably [the router's](bugs/in-step-after-one-slow-walk.md) | The router is mended in part |
| `mirror.TestAFollowerLetsNoLargeFileHoldUpAChange` | 7 of 400 | A list came between its edit and its deletion, and met [an open bug](bugs/silent-file-holds-up-change-after-deletion.md) | Each change falls between two lists, and that bug has its own test |
| Tests of `folder` that restart, and one of the daemon's editions | 6 of 23, and 1 of 2 | They read a file whose write had taken over 1 s | They wait for the write, or play in virtual time |
| `mirror.TestASiteThatNeverDeliversIsGivenUp` | Once | Its 200 ms of patience ended before the list came | Virtual time, with the same limit |
| `carrier.TestACrowdOfStrangersNeitherBlocksNorEndsAFriendsConnection` | 4 of 570 | Its friend was silent for 4 s | The friend speaks meanwhile |
| The script `allow` | 4 of 15 | After a slow survey, the status repeats its result for a while | It waits for the text. That is weaker, since it no longer wants the very next status to have it |
| `e2e.TestRetiringAHolderKeepsAnotherFollowersConnections` | 1 of 35 | Inferred: only the follower had the port, and a reader gives up after four refusals | Both holders have it, so the test no longer covers a port of the follower alone |
| The package `lab/run` | 5 of 6 | Starved routers | They run ahead of other tests where the user may. That makes the conditions easier, and mends no starved router |

A model that had not made a change read each replacement. Two failures on the most crowded cores were not traced: `e2e.TestAnOldDiskBringsBackNothingThatWasWithdrawn` once in 36 runs found a closed port unreachable, and `e2e.TestLoadWhileRoutersFail` once in 23 had fetches of over 30 s.

## A download from the earlier release

The audit's plan `upgrade-followers` failed **served** once, with a 502 that came 0.4 s after a follower on 0.3.1 was stopped for its upgrade. [Such a holder resets its downloads](bugs/stopped-holder-is-not-taken-over.md), and no fix reaches it.
The plan stops two of them under load, so any run could meet that. With `--known`, a reading that breaks at such a stop is now named and expected. A kill, a holder of this release and a timeout are judged as before.
A model that had not made the change confirmed the cause: on 0.3.1 alone, a stop ended 8 of 8 downloads and a kill none. Its planted wrong bytes and refusals still failed. It found that the first version also excused a file that an upgraded holder had opened, which now fails too.

Ten more runs of that plan, on crowded cores, failed once, with two resets at a reader that is never upgraded. The first came 4 s after its holder was cut off. [A reader of 0.3.1 does not wait](bugs/slow-holder-is-taken-for-lost.md) once another holder has answered differently, so that breach of **patient** is now expected too.
The second was a 502, 5.7 s into a request for a file that an upgraded follower had opened and then deleted. A first change excused that as well. A second model found that it was not shown to be the reader's doing, and that the change excused about 345 of 485 planted 502s. It was taken back, so that reset is unexplained, and can still fail the plan.

## Margins, and not only verdicts

The audit's short plans were played again and again, and each test of whole routers in virtual time about 30 times. The machine was crowded, so real routers waited 4 to 40 times as long as they ran.

| What failed, or nearly | Cause | Change |
| --- | --- | --- |
| The plan `return` | [A long, lossy tunnel was nearly always stalled](long-lossy-lines.md) | It sent payloads twice, and now sends parities |
| The plan `overload`: pages had no byte for up to 33 s after their holder had the request | Downloads without a length filled the leg's window, and crawled at a far link | Only answers of its own class or a shorter one count against an answer. Two of three runs then had no such wait over 7 s |
| The third of those runs, with 24 s | Other pages filled the window, and the late ones go newest first | An answer that has waited for 8 s sends a tiny record, twice a second at most for each leg |
| **alone**, once | A starved router kept its tunnels up, and served its own member | It sends no hello to its own sites unless it has heard a friend in the last 0.9 s |
| **standing**, once | The audit stopped waiting on one census, and judged a later one | It judges the first |
| A revoked reader's reset, once | [The inner gate stopped its repetition](bugs/revoked-reader-misses-its-reset.md) | The gate waits |
| `e2e.TestAReaderWaitsForAFollowerThatIsBusyCopying`, 1 of 32 | Its download of 4 MiB waited behind all the copy's pieces of that size, for 100 s or more in 10 of those runs | The test's is shorter, and it checks that the copy is unfinished. A reader's download of that size can still wait so |
| `e2e.TestAReturningFollowerCatchesUpBeforeItAnswers`, 6 of 113 | The first holder called a follower up to date before that had stored the acknowledgement of a new signpost. Stopped then, it could not serve alone | The follower says when it has. None of 100 runs then failed |
| `wick-lab compare` | [Chance, and late machines](true-lab.md#a-steadier-comparison) | It matches more of the real run |

A model of `overload` in virtual time never showed its fault in 12 seeds, so both causes come from real records and from reading. Each has a test in `session` that shows it alone.

A package that timed out printed no stacks. `go test -json` puts them down to the last test that spoke, and `skips` dropped them when that test had passed.

One test that chained two rekeys on different routers lost its second in 1 of 20 runs. It had been split before anybody traced it, and its first form is lost.

`e2e.TestATakeoverPublishesNoFileOfTheFollowersMember` had port 81 reset in 1 of 50 runs, in which starved routers had dropped their tunnels.
A follower that is catching up after a stall has all its copies paused by a takeover. We stopped the follower or its friends for 5 or 15 s before the rekey, and all four runs failed just so, with the warning that the copies may be out of date.
The router is right, and the test needs a machine that does not stall for seconds. It is unchanged, since it types into a real shell and cannot play in virtual time.

## Midnight, and 75,000 repeats

The next full check was due around midnight UTC, when day keys change and a copy's history begins a new file. We built the programs and tests with an overlay like that of `audit/build`,
which shifts `time.Now`, files' times and datagrams' stamps together.

| With a shifted date | Result |
| --- | --- |
| `wick demo` twice, the real mesh, and the plans `followers`, `disks`, `return`, `clients` and `overload`, each once across midnight | Passed |
| `rough`, whose wrong clocks then show another day, at 23:30, 00:04 and 00:30 | Passed |
| `rough` across midnight | **invited** failed, but not by the date. Routers waited 30 times as long as they ran, and a swamped reader refused a stranger's link after 21 s, as it did any other. The check wants 44 s, and does not excuse that |
| The plan `full`, by mistake, with 40 routers on four shared cores | It collapsed, and **alone**, **invited** and **revoked** failed. That was not traced |

We had taken virtual time to be free of the date. But `memnet.InVirtualTime` starts at the real time, and its tests sleep for minutes or hours, so they are the likeliest to meet midnight.

A loop then made 74,796 runs of 1,330 tests, and of 1,044 of them under the race detector. Each ran in a process without other tests, and the more often the less it cost.
For most of that time, the processes were stopped at random for up to 0.4 s, and 20 packages had a date within 50 minutes of midnight.

| Tests | Runs of the median test | Of the least repeated |
| --- | --- | --- |
| All, plain | 39 | 1 |
| `e2e`, plain | 10 | 2 |
| All, with the race detector | 8 | 1 |
| `e2e`, with the race detector | 2 | 1 |

So the costly tests had too few runs to rule out one failure in a hundred, and nothing was learnt of how tests in one process disturb each other.

One test was at fault. `e2e.TestAMemberGetsAnEarlierSiteBack` wanted a restore of "yesterday" to be refused, and failed in 3 of 7 runs, each with midnight inside it. It now names the day before its start.
It then passed 20 runs with midnight from 70 s before its start to 120 s after, and about 40 more in the loop.

Two other alarms were the loop's own doing, and are worth knowing:

- Every test of Firefox hung. A shell's `&` makes its children ignore SIGINT, by which those tests close the browser.
- `run.TestDocumentsLaterPagesASleeperAndAGradualCut` lost 33 pages. We repeated it 320 times before we compared that count with the workload, where it was exactly the observer's share.
  The observer is the test's own program, which was older than a change to the hello. Of those 320 runs, six failed together, when four simulations joined up to 16 labs on four cores.

`e2e.TestAnAnswerThatDiffersIsNeverJoined` failed once in 162 runs on a branch with a further change to the router, and its message was lost. Without that change it passed over 200. It is not traced.

We listed the loops over maps in the core, the simulator and the leak studies, and read those that seemed able to change a result. In the core each sorts first, or its order has no effect that we could see.
The few seeded tests that loop over a map themselves, or measure the heap, were in the loop above.

`wick-lab compare` had been off by -2.2, +0.4, -2.8 and -2.1%. On shared cores, of which the host took up to a quarter, it was -7.8%, against a limit of 10. So the real mesh now runs alone.
It was then -6.2% all the same, with seeds from 822 to 953 ms. So chance counts for more than we had thought: one median scatters by about 3.4%, and the simulator is about 3% low. From these six runs we guess that the comparison fails 3 to 5 times in a hundred.

## The audit's margins

The eight plans of the full check were played 162 times, on code that kept changing, and no run failed. That says less than it seems: in the first 68, routers waited 4 to 18 times as long as they ran, which excused their late answers and resets.
So a private tool listed every excused case, and the least limit with which each check would still have passed. The table has the other 94 runs, whose routers waited 0.3 to 6 times as long as they ran.

| Plan | All runs | Later runs | Worst case in those, and its limit | Breaches that a known bug covered |
| --- | --- | --- | --- | --- |
| `followers` | 28 | 19 | A file after 27.6 s of 30, and 23.7 s since the second fix below. An old file after 9.8 s of 20 | None |
| `rough` | 27 | 19 | An answer after 17.4 s of 30, uploads aside. A reset after 9.3 s of 10. **alone** 1.0 s of 2 | None |
| `return` | 18 | 9 | An answer after 18.0 s | None |
| `overload` | 18 | 10 | An answer after 10.8 s, uploads aside | Late uploads in four runs |
| `disks` | 18 | 9 | A file after 10.0 s | None |
| `upgrade-first` | 17 | 8 | An answer after 7.5 s | None |
| `steady` | 18 | 10 | An answer after 6.1 s | None |
| `clients` | 18 | 10 | A takeover after 2.4 s of 10 | One reset at a site with two holders |

That found three faults which no verdict had shown: [evicted downloads](bugs/overtaken-downloads-are-evicted.md), [an earlier page that came late](bugs/earlier-page-comes-late.md), and [a reset that could](bugs/reset-waits-for-a-slow-answer.md).

`followers` has the least margin, in two places. A large file that no follower has copied waits for the first holder's 17 s of absence, and then 4 to 10 s for the holders to meet again.
And when the first holders return for the last time, each reader has over 100 requests waiting. In one further run, within the full check, a reader then refused 15 requests, probably because it was starved. Only that excuse saved the run: its routers waited for half of the time, and a quarter is enough.
The audit does not count time that a host steals, so a router can find itself starved when the audit does not.

## What can still fail

A commit that had passed the full check once then failed it in `followers` and `return`, on a machine whose host was taking up to 45% of its time soon afterwards. Both were faults of the product, and one pass had said little:
keys and doors are drawn anew in each run, whatever the seed. These risks remain.

- In `followers`, copies of 3 MiB have taken 19 s on full links, against a limit of 20. The plan then passed 33 times in a row, but 23 of those runs were starved enough to excuse late answers.
- Heavy starvation can fail `return`, the check **alone**, and the comparison of real and simulated medians. We tried excuses for the last two, and took them back as looser.
- `node.TestAnOwnerThatReturnsToAnOverload` has no margin, and `TestHeraldsThatDieAtThePeakCostOnlyTime` fails on some other seeds. Both are seeded, so only a change to the core's draws moves them.

## The load test, the lab and the comparison

The one failure of `e2e.TestLoadWhileRoutersFail` was on real processes and crowded cores. The test has played in virtual time since 897e8710, where a crowded machine cannot make a fetch late.

| Test | Runs that passed | Margin |
| --- | --- | --- |
| `TestLoadWhileRoutersFail`, 0.5.0 | 100 of 100 | |
| The same, after the changes for crowds | 90 of 90 | The slowest connection took 4.2 s of 30 |
| `TestLoadWhileRealRoutersAreKilled`, a core each | 9 of 9 | |
| `run.TestEveryKindOfEventOnTwoMachines` and `run.TestDocumentsLaterPagesASleeperAndAGradualCut`, half a core each | 6 of 6 each | |
| The real mesh and `wick-lab compare`, on four cores, with eight or nine seeds | 3 of 3 | -0.9, -2.3 and -3.2%, of 10 |

We also compared each fetch with the same one in the simulator, and took the median of those ratios. That gave -1.3, 0.0 and -1.3%, and half the scatter between seeds.
It was not adopted, since it would hardly move if a third of the real pages were much slower.

A first comparison of the third run gave -10.6%, because that run had not ended. `wick-lab compare` now refuses such a run.

## After release 0.5.0

Each test was repeated in processes of its own. A build that printed every hello, reply and verdict then showed two faults of the reader.

| Test | Failed before | Cause | Failed after |
| --- | --- | --- | --- |
| `e2e.TestARestoredRouterSaysWhatItLeavesToOthers` | 4 of 700 | [Refusals spoke for a holder that had not replied](bugs/lone-follower-resets.md) | 0 of 1,000 |
| `e2e.TestAnOldDiskBringsBackNothingThatWasWithdrawn` | 0 of 200, and 6 of 400 with the fix above | [Lost hellos held further ones back](bugs/closed-port-passes-for-unreachable.md) | 0 of 400 |
| `e2e.TestAnAnswerThatDiffersIsNeverJoined` | 0 of 200 | Still not traced. In 240 cases the reset came 1.0 to 3.1 s into the 5 s that are allowed | 0 of 460 |

A starved reader in the plan `followers` may have refused pages because [a revoked link took all its places](bugs/silent-link-takes-every-place.md). On four shared cores that plan had no breach in one run without the fix, and in two with it. In a third with it, whose routers waited six times as long as they ran, [39 readings](bugs/starved-routers-refuse-and-reset.md) failed or were late. Those that were printed were refusals, so the fix does not end them.

A test of whole routers has no seed that would repeat it: keys, doors and the order of goroutines are all drawn anew. So a failed one now prints each router's status beside its log, and `.ci/run` keeps outputs, records and logs in `out/failed/`.

### Fewer excuses

- Starvation excused every breach of six checks, on an average over all routers. The record now has each router's lost time. That explains only an answer which is late by no more than its reader or one holder has lost, and a starved reader's own refusal. Forwarders' losses count for nothing, since the record does not show a request's way.
- A restore to a time with a wrong clock was not judged. Its breaches are now printed under [that bug's name](bugs/history-misdated.md), and fail once it is fixed.
- The shelves' crowds are 25 again, and the random test of hints has its eight seeds back. Both passed unchanged. So has that of `packed`.

[Later work](fresh-seeds.md) ended the 15 s of `awaitsMerge`, and brought back the plan `upgrade-followers`.
A reset beside another holder is now expected only if its own holder was cut off during the silence. The short form of `rough` passed 5 runs of 5 so.
The new plan `dark` judges that sites stay dark in an island. It passed 5 runs of 5, and had 51 breaches with sites that were told to serve there.

## A hunt through every test

Each of 2,363 tests ran in processes of its own, with 2, 8 or 32 threads on eight crowded cores, 583,000 times in all. Of those tests, 1,202 ran at least 100 times and 570 fewer than ten times, so a rare failure of a slow one would not have shown. The race detector was off.

| What failed | Before | Cause | After |
| --- | --- | --- | --- |
| `holders.TestAnEarlierStateIsShownLongBeforeARelayGivesUp` | 17 of 480 | [Two waits added up](bugs/waits-for-a-lost-edit-add-up.md) | 0 of 960 |
| The script `upgrade-0.3.1` | 2 of 70 | [A look without the lock](bugs/command-at-start-passes-for-an-old-disk.md) | 0 of 160 |
| `home.TestAFollowerLearnsNothingOfTheFirstHoldersMachine` | 2 of 570 | It took four digits of a random key for a port | 0 of 2,000 |
| The script `disk-from-before-renew` | 1 of 72 | [A friend gave back what another copy had resumed](bugs/old-disk-once-only-paused-a-port.md) | 0 of 30, for each half |
| `short --seed 385417343` | 4 of 4 | A rekey that signs after a rival's pauses the ports, and the audit did not resume them | 0 of 3 |
| `visits --seed 850197470` | 1 of 1 | **one-trip** counted all readers, though only two of five sent early. Now all do | 0 of 1 |

`full --seed 295690379` ran once on those cores, and its routers waited 11 times as long as they ran. Beyond what open bugs explain, it broke **answered** 42 times, **invited** 14 times, **alone** twice, and **survives** and **takeover** once each. Those were not traced.

## A hunt through the slow tests

Each test again ran in processes of its own, on four crowded cores, in a network with nothing but loopback. The rows overlap.

| Tests | Runs of each, at least | Under the race detector |
| --- | --- | --- |
| The newest 27, outside `core` | 10 to 30 | 4 to 7 |
| 27 of histories and erasures in `e2e` | 10 | 1 |
| All of `holders` | 7 | 1 |
| All of `e2e` and `daemon` | 6 | 1 |
| `cli`, `e2e/homenet`, `lab/run` and `lab/shape` | 2 | 0 |
| `node` | 1 | 0 |

That was about 6,200 runs, and no race was reported. A failure in one run of twenty could still hide in most of these tests.

| What failed | Before | Cause | After |
| --- | --- | --- | --- |
| `e2e.TestACommandSucceedsOnlyOnceAnOldDiskCannotUndoIt`, at an unlisting on a stopped router | 1 of 4, and 0 of 80 for that case alone | The command had said that its claim was not saved. The test put the old disk back once the notices were, which came first in 25 runs of 100. It now waits for the claim too | 0 of 20 for the unlistings |
| `e2e.TestPublishingAProgram` | 21 of 21 | The network in memory did not say that a socket was bound to every address, so the test needed a real one besides loopback | 0 of 10 |

`e2e.TestARetiredSecondRouterStillErases` showed its bug in 280 runs of 280, and now must. Five tests may still pass without showing theirs. Two depend on the machine, two on the core's random draws, and one on the timing of real routers.
