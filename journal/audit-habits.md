# What programs and disks do to a router

The audit found no wrong byte in 0.3.1, and independent tests then found dozens of bugs. Its clients made one request on each connection, its services read before they answered,
its commands ran to their end, and its folders' disks never failed. Two plans now stage those things.

| Plan | Fault | Check | Breaches with 0.3.1 | Now |
| --- | --- | --- | --- | --- |
| `clients` | A service accepts an upload, and reads it afterwards | **early** (new) | 6 of 24, all by the HTTP proxy | 0 |
| `clients` | A service refuses an upload, and closes | **answered** | 24 | 0 |
| `clients` | A holder is lost in a connection's second answer | **takeover** | 9 of 22 | 0 |
| `clients` | `link remove` is killed after its write | **revoked** | 12 of 12 | 0 |
| `disks` | A first holder starts without its disk | **version** | 213 | 0 |
| `disks` | A follower starts without its disk | **mounted** (new) | 1 of 2 | 0 |
| `disks` | A follower's disk is full, and a reader keeps its connections | **in-step** | 2 at that folder | 0 |

## What the new cases changed in the checks

- **takeover** let a reader be reset 8 s after the other holder's answer, even if the bytes were the same. That hid every kept-alive download that 0.3.1 broke when its holder was killed. It now applies only while releases are mixed.
- **revoked** gives a router 2 s to notice a killed command, since it looks each second. A command that ends by itself has no such time.
- **in-step** counts a follower's 20 s from when the first holder has its disk again, if that went before they were over. The first run of `disks` had 7 breaches of one version that no holder could offer.
- A download that was still moving 45 s after the plan's end was ended by the client, and counted as broken. The client now waits while bytes come within 30 s, and the download must end whole.

## Tried and failed

A killed command showed nothing while members claimed a block each second, since any later command made 0.3.1 read its state. The plan claims one in ten seconds.
A full disk is staged elsewhere by a limit on the size of files, which needs no root. That cannot unmount a disk or leave small files room, so `disks` mounts file systems in memory.

Uploads through `--tell-reader header`, and Unix sockets, are not staged. Go tests cover them.

## Runs

All were on six cores of a shared machine, two or three at a time, between the commits 4b6ce39 and 4850fa4. One later run of each is in [the runs before 0.4.0](release-0.4.md#earlier-runs-of-the-audit).

| Plan | Runs | Breaches |
| --- | --- | --- |
| `clients` | 4 | One UDP conversation was [reset after 25 s](bugs/other-holder-resets-an-answer.md) |
| `clients`, with 0.3.1 | 3 | All failed. The table above has the last, which was the first to kill the command in time |
| `disks` | 4 | **in-step** in two, where the check asked too much: see above, and [a mirror's files](bugs/audit-cannot-tell-who-served-a-file.md) |
| `disks`, with 0.3.1 | 1 | As in the table above |
| `followers --seed 9`, whole and in 100 s | 1 each | None, but the second gave **revoked** nothing to judge |
| The same in 170 s | 2 | **served** 31 in one, on starved cores: followers answered 503 for files that they lacked |
| `upgrade-followers` from 0.3.1, in 100 s and 145 s | 1 each | None, but neither gave **revoked** anything to judge |
| The same in 170 s | 2 | **in-step** 28 and **served** 15 in one, on starved cores. Followers of 0.3.1 had not copied an edit after 40 s |
| `rough --seed 4410982`, 12 routers in 70 s | 3 | **patient** 1 in the first, before [its fix](bugs/slow-holder-is-taken-for-lost.md) |
| `overload --seed 10` | 3 | Three [late uploads](bugs/uploads-crawl-on-overloaded-links.md) in one |
| `return --seed 90031523`, and `steady` in 40 s | 2 each | None |
| `short --seed 1` | 3 | **patient** 1 in the first, before its fix |

## The broken connections of `rough` and `followers`

One run of `rough --seed 4410982` had 24 broken connections, where 0.3.1 had two. Its record, and that of a run of `followers --seed 9` with two, gave these causes:

| Connections | Cause |
| --- | --- |
| 14 of UDP, and one in `followers` | They were reset after a silence, once another holder had answered. Seven had sat out a split, and their own holder was back. In `followers`, the other holder did not even publish the port |
| 8 pages and a download | Their own holder was joined, but silent behind full links, and the other's answer differed. Six were reset just after the *other* holder had been killed |
| A file in `followers` | It had just been replaced, and 4 kB of its 3 MB had come when its holder was paused. It counted as a page, and so was not waited for |
| A download | The audit's own client hung up, while bytes were still coming |

## Followers that have missed an edit

A follower that knows it has missed an edit now leaves readers waiting, or refuses that file, and no longer serves the old one. So **served** asks no answer of it. That excuse needs the follower's own disk to lack an edit
from its absence, and a refusal is no excuse beside the first holder, or beside a follower that has the file. **in-step** has become stricter in turn: the old file from such a follower passed before, and is now a breach.
`check.TestFoldersAreJudgedRightly` plants each of these.
On a record of `followers` from before that fix, which had passed, **in-step** now finds 52 breaches.

## All eight plans at once

At 7f4ba5c, on 32 cores that other work also used, seven plans passed and `upgrade-followers` failed with one old reading. A follower of 0.3.1 had been paused for 22 s. The record shows that it then copied a version
that had been replaced meanwhile, and served it 8 s after its return. That release cannot be mended, and the changelog says to upgrade both routers of a site. So `--known` now prints such a breach
and passes, if that follower's disk shows that it had the old version and opened it. Without `--known` it still fails.

At 3b05cca, on a quiet machine, seven passed again and `upgrade-followers` failed **served** twice. Two downloads from the follower that stayed had run for over 30 s, and were reset in the moment
that the other follower was retired. That was [a bug](bugs/retiring-a-holder-resets-everybody.md).

At 20b5834, all eight passed one run. In the next, `upgrade-followers` failed **in-step** six times. An upgraded follower had not finished copying a large file that kept changing, and was then cut off. It returned
while its first holder, which ran 0.3.1 and so told the mesh nothing, was cut off in turn. It served a version that had been replaced 44 to 68 s earlier. [It had stopped counting that file's age](bugs/cut-off-follower-serves-replaced-file.md). The other seven passed all four runs.

On four cores that tests also used, `upgrade-followers` passed three runs of three before that fix, at 359256e, and five of five after it, at a681352. So those runs show that it can be steady, and only the fix's own test shows the cause.

## A second reading of the changed checks

A model that had written none of them compared every check that changed after e07ce87 with its old form, and planted faults. Five had become weaker:

| Check | What it let through | Now |
| --- | --- | --- |
| Refusals under `--known` | A follower that had stopped copying, if it refused just after a holder's return | An edit that it has had its time to copy excuses nothing |
| `engine.TestNewerConnectionsKeepNoOlderOneWaitingForEver` | A router that takes the oldest first only while it is swamped | It fails on that |
| The proxy's cases of 102 and 103 | A program's interim answers that no longer reach its visitor | `program.TestAProgramsInterimAnswersReachItsVisitor` |
| The wait for a download that still comes | One byte every 29 s, for ever | The wait ends after 5 minutes |
| Old files under `--known`, from a follower that has just returned | Any fault during its search counts, also one that parts nobody | Unchanged, since the record has no paths. It covers 15 s, and versions that were replaced under 20 s ago |
