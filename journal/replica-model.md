# Second routers as a state machine, and its model

**Problem.** Of the 342 bugs of 0.6.0 that lost data or answered wrongly, 187 were in folders, copies and second routers. The model of `core/edition` has no time, so it saw none of the
rules for publishing. Those lay in `router/holders`, on a dozen goroutines with timers, and testers found their bugs one at a time.

**Decision.** Package `router/replica` has those decisions as one value, with no clock, disk or goroutine. `router/holders` keeps the connections and one loop that steps it. A model drives the same value.

## Design

| Choice | Why |
| --- | --- |
| The package lies in `router/`, and not in `core/` | Its stored notes have types of `member/home`, which the core may not import. An import rule keeps it pure |
| It asks a `World` about notices, routes and copies | Which notice matters depends on the state. As events, the caller would have to decide that too |
| `First` and `Follower` are two sets of methods on one `State` | A snapshot stays one plain copy, and readers take no lock |
| What is unsaved is found by comparing with the last save | No event can forget to ask for a write |
| Records keep their random pace of 0.5 to 1 s | To post at the very event would time an edit more exactly in the mesh |
| One `Standing` says who serves, and the status is made from it | They were three separate conditions |

The move changed no message or stored field. The tests of `holders` passed at the first run, with only names changed.

**It did not get shorter.** `holders` had 4,788 lines, and now has 3,296 beside the 2,238 of `replica`. The move cost 610 of the difference, in named stages, exported names and their comments, and the fixes 136. Later fixes brought the two to about 3,400 and 2,540.
The plan had guessed at a saving, most of it from splitting `folder.Handler`. That was not done, so `folder` still composes a path's answer from `Answer`, `Showable` and `Earlier`, and the model repeats that in 20 lines.
Both directions still share one `Position`. A later search of `holders`, `replica`, `folder` and `edition` found no function without a caller, and one rule that was written five times: how long holders regroup.

**The simulator does not run this package.** Its 378 lines in `lab/sim/holders.go` have none of these decisions: no edition, signpost, notice or standing. They play looks, calls, pings and downloads over simulated sessions, for the leak studies.
Those are the part of `holders` that stays outside the state machine, and both take their pace from `holders/pace.go`. To run `replica` there would delete about 25 lines, which answer a position with a difference, and add a third driver with disks, scans and records, beside `holders` and the model's 590 lines.
The price is that the studies' messages have fixed sizes, and that none is played for a change of arbiters.

## What it costs

Four real routers shared two cores, with 100,000 files of 4 kB and one follower. The two builds took turns, three times each, and the later one had slot keys off. An edit's time runs from its write until the follower's copy has it, and each run had 15.
Memory is the median of 15 readings of private memory, from 45 s after the first copy. The builds differ by less than the runs do.

| | 0.6.0 | With the state machine |
| --- | --- | --- |
| An edit, median in s | 0.66, 0.61, 0.69 | 0.59, 0.64, 0.67 |
| The slowest edit | 1.18, 0.97, 0.70 | 0.60, 1.06, 1.16 |
| The first holder at rest, MiB | 45.5, 43.8, 38.4 | 38.1, 42.9, 40.8 |
| The follower at rest | 36.0, 42.0, 34.6 | 37.2, 36.1, 36.1 |
| The first copy, s | 29, 22, 24 | 23, 20, 24 |

## The model

One to four followers, five doors and three files run in virtual time. A story has 16 actions, each followed by a wait. Some waits end after a few events or at a record, so that a crash falls between two steps.
Each story draws on only a few kinds of fault. It takes about 26 ms of one core. After every event the model asks what every holder would give for both changing files.
It leaves out retirement, a fifth follower, several folders, mirrors, `wick confirm` before the end, and a second old disk.

## What it found

All eight let a reader get an earlier page after a later one. The seed is that of the first story that showed it, once those above were fixed. The drawing of stories changed before the last two.

| Bug | Seed | With real folders, before the move |
| --- | --- | --- |
| [Followers part when lost bytes return](bugs/followers-part-when-lost-bytes-return.md) | 104 | Fails 3 of 3 runs |
| [An unpublished version is shown as the earlier one](bugs/unpublished-version-is-shown-as-earlier.md) | 181 | 3 of 3 |
| [A relayed file is denied again](bugs/relayed-file-is-denied-again.md) | 251 | 3 of 3 |
| [A one-way stall](bugs/one-way-stall-yields-two-versions.md) | 446 | 10 of 10 |
| [A stopped follower shows an earlier version](bugs/stopped-follower-shows-earlier-version.md) | 708 | Not run |
| [A vouched follower lags](bugs/vouched-follower-lags-unknown-to-the-first.md) | 3,250 | Not run |
| [A signpost that was handed over](bugs/handed-signpost-stops-nobody.md) | 1,402 | Not run |
| [A confirmed old disk's arbiters](bugs/confirmed-old-disk-counts-old-arbiters.md) | 4,095 | Not run |

All are fixed. With an earlier fix for the last, 2,500 stories of fresh seeds broke nothing. About one story in 5,000 showed the last three, so that is too few to say that none is left.
With the present fix, 5 of 6,000 further stories broke **forward**. Two were [an unnoticed snapshot](bugs/unnoticed-snapshot-counts-old-arbiters.md), and three [a follower that goes back](bugs/one-of-two-followers-goes-back.md). Their stories fail without that fix too. Both are fixed, and the second had five causes.
Of 3,000 more, seed 7,100,960 showed the unnoticed snapshot. In seed 7,100,549 a follower seemed to get the digest before the changes. That was the model's fault: one message had both, and came after the follower had ended that meeting, so it was dropped whole. The next meeting sends both again.
Of 6,000 more, from seed 9,200,000, one showed that again, and one [an undo that passes for an old disk](bugs/unstored-change-outlasts-its-undo.md), which is fixed.

Stories that always draw on some kinds of fault find more. With splits, snapshots and many changes of arbiters, 6 of 4,000 broke an invariant without [the wait for a sealed page](bugs/unnoticed-snapshot-counts-old-arbiters.md), and none with it.
With stalls, slow copies and crashes, 2 of 4,000 showed [a repeated signpost](bugs/repeated-signpost-stops-nobody.md) and [an old disk that frees a follower](bugs/old-disk-frees-an-outrun-follower.md), which 15,000 ordinary ones had missed.

The model first had at most two followers, and a site may have seven. With three, it at once found [a relay past the third](bugs/third-follower-lags-behind-a-relay.md) and [a start that publishes too soon](bugs/restarted-first-holder-publishes-too-soon.md).
With four, it found [notices that miss a follower](bugs/notice-misses-one-of-many-followers.md). After those fixes, 2,000 stories with four followers broke nothing. Before the last, 8,000 with three and 6,000 with up to two had broken nothing. Each widening has found more, so five or more followers should be expected to hide others.

After the fixes for [unstored changes](bugs/unstored-change-outlasts-its-undo.md) and [former arbiters](bugs/unnoticed-snapshot-counts-old-arbiters.md), 6,000 fresh stories with up to two followers, 6,000 with three and 3,000 with four broke nothing.
A search for planted bugs then met one that nobody had planted: [a snapshot that outruns a notice](bugs/snapshot-outruns-a-followers-notice.md), after 5,112 stories.

## Planted bugs

`TestTheModelFindsEachPlantedBug` builds the package with twelve earlier bugs and the eight new ones, and each breaks an invariant in its stored story. With `-blind N`, random stories must find it instead.

| Earlier bug | First seed that finds it |
| --- | --- |
| seen-edit-is-taken-back, stalled-meeting-serves-old-file, in-step-said-too-early | 0 |
| second-routers-publish-to-each-other | 19 |
| follower-alone-serves-old-files, in a split | 23, with the earlier drawing |
| restart-at-night-takes-back-edits | 151 with the earlier drawing. The present one took 1,395 stories, from seed 12,100,000 |
| old-first-holder-serves-after-20s | 198 |
| unsaved-signpost-publishes-an-edit | 220 |
| old-disk-counts-old-arbiters | None of 1,000. Its story was written for it, and seed 4,095 found what its fix had left. A notice now hides it, unless a member overrules the arbiters, which no random story does |
| follower-on-old-disk-serves-old-files | 244 |
| reader-goes-back-for-seconds, its first window | None of the first 1,000. It took 2,015 stories, from seed 12,200,000 |
| old-disk-thinks-follower-is-shut-out | None of 14,000, from seed 12,300,000. Its story of eight steps was written for it |

The fourth window of reader-goes-back-for-seconds, a change that is shown before it is stored, was planted first. 3,250 stories missed it, and it was replaced by the first window. So the invariants see each bug, but a blind search of this size misses those that need four faults at once.
Stories that draw on just three kinds of action found none of three such bugs, in 2,500 tries each. The commit "replica: note replaced versions in one place, and look at the copies once for a position" has them.

## Wrong turns

- The first fix for the vouched follower asked whether it still heard the first holder itself. A meeting with a process that has just ended looks alive for 8 s, and the model found that within 3,500 stories.
- Making a returning follower wait for the note of a handed signpost opened a new hole: it heard the first holder, so needed no arbiters, and had yet to merge. Seed 4,655 showed it.
- With that wait, the digest of the edition also went out before the changes, and was not compared. The model now checks that.
- To count a handed signpost as acknowledged was not built. A follower with a hung disk would then draw a new signpost every second.
- Three kinds of failure were the model's own: it dropped a router's records when that lost touch, left out the adoption of a copy that is ahead, and expected an unstored edit to need no command after a crash.

## Not settled

- The audit's plan `followers` with seed 9 ran once, with the first five fixes, on three cores that other work shared. Its routers waited six times as long as they ran, and **served** failed with 12 late or refused readings of 1,971. No other check failed. No run without the change stands beside it.
  Six were late, and the audit puts them down to starvation. The other six were 503s for one small file that had been edited twice within 6 s before its first holder was paused. Neither follower had copied either edit, and both had the version before.
  The model refuses none of 200 stories of that shape. If the wait before the failure may be longer, it refuses 19 of 100, and as many with each of the seven fixes undone. So the cause is not known.

## A test that failed in 2 of 100 runs

`e2e.TestAnErasureReachesASecondRouterThatWasOffThoughTheFileHasChangedAgain` rewrote `orders.json` in place, exactly a minute after the router's start. The keeper looks at that file each second. It could read it empty, take it for damaged and store a book without the order.
With 200 ms between emptying and writing, 8 of 42 runs failed, and the keeper had read an empty file in just those 8. The test now renames a new file into place, as the router does.
