# The audit of the features of 0.5

**Partly gone:** its checks of shelves, which [the depot](depot.md) has replaced.

The audit knew nothing of inboxes, invitations, restores, shelves or first holders with old folders, and its readers seldom asked one site twice in a row.
It now has a plan for each, written by a model that wrote none of the product.
Another such model then [checked the release](#the-check-of-the-release).

## What it found

| Find | Kind | State |
| --- | --- | --- |
| [A mirror into an old folder said "up to date"](bugs/mirror-back-before-meeting.md) | Wrong answer | Fixed |
| [A restore gave a later version after a wrong clock](bugs/wrong-clock-misdates-history.md) | Wrong answer | Fixed at the second try. Errors of under a minute still pass |
| [Collection was so slow that a retirement left deliveries behind](bugs/collection-is-slow.md) | Availability | Fixed |
| Logs named [a block](bugs/log-names-edition.md) and [a second router](bugs/log-names-second-router.md) | Exposure | Fixed |
| [A crowd behind one entry gets no shelves](bugs/one-entry-opens-no-shelves.md) | Availability | Fixed |
| The promises said that a GET reaches each holder's program once. Earlier records had 12 repeats at one holder | Wrong document | It says again that a restart allows one more |

No run of the real product gave a wrong byte, repeated a request within one run of a holder, admitted a revoked link or answered a void invitation.

## Every run

All ran two to four at a time on three cores of a machine whose host stole up to 45%. Routers mostly waited 2 to 16 times as long as they ran, so these runs say little about time.
Seeds were drawn afresh, unless one is repeated below. The commit is the product's. The plans were still being written, as the notes say.

| Plan | Commit | Seed | Result |
| --- | --- | --- | --- |
| `visits` | 965add83 | 422190878 | Passed: 2,242 cases of **once**, 308 of **revoked** |
| `visits` | df91cb32 | 748772526 | Passed |
| `invitations` | 965add83 | 344702822 | Void: the plan ran a command on a full disk |
| `invitations` | 965add83 | 952291630 | Passed: 20 tries, 13 of them void and unanswered |
| `invitations` | df91cb32 | 629867638 | Passed |
| `inboxes` | 965add83 | 167120761 | Of 437 deliveries, 9 stayed on a retired router. One came twice from a sender with an empty disk, which is a new delivery and is now excused. Two logs named a router |
| `inboxes` | 79a64c21 | 364139537 | Passed: 452 deliveries |
| `inboxes` | df91cb32 | 443858946 | **Failed:** 89 of 469 stayed sealed on a retired router. See below |
| `inboxes` | 19e8fe28, with tracing | 443858946 | Played once to trace that, which did not recur: all 438 arrived. The tracing itself failed **discreet** |
| `outside-inboxes`, six losses of power | 2e85d821 | 3018 | None of 637 deliveries was lost or repeated. 11 refusals by disks that were really full failed **taken**, which now allows for noticing that late |
| `merges` | a1c560a3 | 741799820 | The false "up to date", and the block in a log. 19 files were late or refused |
| `merges` | 98eacf94 | 302651634 | The same two. One old file was served and then in doubt, since the backup had an edit that the router had not seen. That is a stated limit, so the plan now backs up only when in step. Refusals in the 15 s after a follower's return to such a holder are now excused |
| `merges` | 9f857f8e | 95152684 | Void: friends dropped a router that was late for its empty disk, and the run hung |
| `merges` | 2e85d821 | 607432371 | Passed |
| `histories` | 965add83, 3ca84107, 9f857f8e | 663734908, 831454331, 394278289 | Passed. Only the third gave a first holder a wrong clock, and it edited no quiet file then |
| `histories` | c474eed9 | 532008006 | Two restores gave a later version |
| `histories` | 109ed8c2 | 476377460 | The same, after the first fix |
| `histories` | d91cf2ee | 476377460 | Void: a paused router got SIGHUP when the shell that had started the run ended |
| `histories` | 9f73d3b2 | 476377460 | Passed, after the second fix |
| `crowds` | c474eed9 | 645877715 | **Failed:** 832 of 2,506 late or refused, 21 unfinished, and one site gained nothing by shelves. All 2,283 bodies were right |
| `crowds` | df91cb32 | 677987353 | **Failed:** 1,228 of 2,661 late or refused, and 4 unfinished. Both sites used shelves, and all 2,520 bodies were right |

The plans of CI were played with its seeds, mostly for the excuse of an offline reader. `return`, `upgrade-first`, `rough` and `overload` passed at 3e377d1c, and `disks`, `clients` and `steady` at df91cb32, where `followers` had no case of **revoked**.
With the waits below, at 9f73d3b2, `clients`, `short`, `upgrade-first` and `disks` passed. `followers` failed **alone** and **mirror** once each, as told below. `short` passed again at 34f9d406.

## Why those runs failed

Another model judged the records again.

**`inboxes` lost nothing.** Of the 91 sealed files on the retired router, 89 have the sizes of the 89 deliveries, and none is marked as collected. The run's logs and the command's words were not kept.
By the code, it says "Nothing remains" only once it has the router's list and has fetched all of that, and it had fetched none. So it said that deliveries remain or may remain, and to have the router join again.
In virtual time, 89 deliveries were left on a router that was retired while off. The command said so, and all 89 arrived within 20 s of its joining again. `e2e.TestRetiringASecondRouterCollectsFirstOrNamesWhatRemains` now follows that advice too.

**Why it collected nothing is still not known.** The two routers' earlier time together was broken by restarts and a split, and never lasted over about 8 s. They probably met 3 s after the last start, since the second took no delivery that began later.
The command ended within 25 s, so it did not run into its three minutes. Either 20 s of dialling failed, or its connection broke, after which it does not try again.
Eleven such retirements in virtual time collected everything in 3 to 8 s, and the traced run collected 49 in 11 s. A retired router now [sends on what remains](bugs/retired-router-keeps-deliveries.md), whatever the cause.

| Run | Cause | State |
| --- | --- | --- |
| `merges` 741799820 | A mirror said "up to date" after 0.2 s, over three old files. A log named a block | Both fixed. Two more old files were named by wick as unsure, and are no breach |
| The same | 19 late or refused files, while routers waited 8 times as long as they ran | 13 were refusals of two files in doubt, from the merge until their next edits. Both had been edited just before the backup, unseen, which is [a limit](bugs/restore-in-place-passes-for-edits.md). The other six were for files that followers had not copied for 17 s or more, when [relays still stalled meetings](firm-changes.md#why-meetings-stall) |
| `merges` 302651634 | The same two bugs, with four old files while the only follower slept | Fixed |
| The same | One file was served 46 s out of date, and then failed seven mirrors. Ten readings were refused just after a follower's return | Not fixed: [a limit](bugs/restore-in-place-passes-for-edits.md), and the time to catch up |
| `histories` 532008006, 476377460 | A quiet file was edited under a clock that was an hour behind, and two restores in each gave that edit | Fixed, for errors of over a minute |

## Planted faults

Each check fails on a changed record in `audit/check`. These faults were also built into the product:

| Fault | Plan and seed | Breaches |
| --- | --- | --- |
| A second hello starts a new stream, and spent ids are forgotten | `visits` 717687969 | **once** 56 |
| Sessions, the daemon and the guard skip the link check | `visits` 948996051 | None: another gate stopped the link each time |
| So do the heralds | `visits` 75279187 | **revoked** 182. A counter showed 1,737 hellos by shortcut, for 2,435 pages |
| That, and a piece's name ignores its content | `crowds` 116783992, 60 s | **intact** 164, **revoked** 12 |
| Receipts are forgotten at a restart | `inboxes` 935947232 | **delivered** 3 |
| Inbox and outbox never sync | `outside-inboxes` 9452 | **delivered** 371, **queued** 9. With 28309 the audit stopped at the damaged outbox, and was mended |
| Invitations never expire, and work before catching up | `invitations` 455559716 | **welcome** 5, **silent** 5 |
| A restore goes 25 s too far back | `histories` 770101545, 80 s | **restored** 13 |
| A merge takes whatever comes | `merges` 738541747 | None but those of the real bugs. It was missed |
| An old version in a replaced folder is believed | `merges` 30967927 | **restored** 4 |

**sealed**, **one-trip** and **taken** had no fault built in until [later](#faults-built-in-for-the-release).

## Runs that failed only for being slow

Of 45 records of `followers`, 12 had no case of **mirror**, and 2 none of **revoked**. Plans left fixed gaps for commands that can take much longer. So:

- Mirrors run once more after the last step, and a revoked link is tried 16 s after it. Those cases come after the faults, so a slow run still shows less than a quick one.
- A knock waits for its revocation, a loner's visit for its isolation, and the loss of a holder for a reader in mid-answer.

- Processor time is measured while clients finish too. It had stopped at a plan's end, so a timeout 45 s later never counted as starved.

Three looser changes were made and taken back, since a test may only be replaced by one as strict. They gave friends 30 s to be up after an upgrade,
let a plan's last seconds stand for the starvation after it (7884dda9), and gave a starved router 11 s to notice that it is alone (7be00d02).

So heavy starvation can still fail CI with no promise broken. **alone** allows 2 s, where 11 are promised. A router took 2.9 s in the run of `followers` at 9f73d3b2, and one took 2.6 s or more in `return` at 0a069270.
In that run of `followers` a late retirement also left one file in doubt for good, which failed the last mirror. A tunnel that is down for an instant can fail **upgraded**, though that was not seen.

The 2 s in which a revoked link's stream must end, and the 44 s before which a stranger must not be refused, still bind starved routers. Neither was seen to fail.

## Are the changed tests as strict?

A model that wrote none of these changes reviewed them.

| Change | What came to pass that had failed | Verdict |
| --- | --- | --- |
| `wick-lab compare` took lateness off real pages | A median over 10% too slow, also by the routers' own use of the processor | Looser, and [taken back](true-lab.md#a-steadier-comparison). The old test was wrong only in its noise, so matched heralds and four seeds stay |
| `leftUncopied` | A 503 for an edit that was 15 to 20 s old at the loss, or of any age if one follower had not had its time | Looser, and the old test was not shown wrong. The 15 s are back beside the stricter conditions, and 93 saved records, a few of them copies, are judged as before |
| **taken** | "Full" up to 30 s before any full disk, even one that a plan fills and notes beforehand | The old test was wrong by the second between its looks at a disk that is filled from outside. Only that is allowed now. The run's record is gone, so whether 1.2 s covers its 11 refusals is untried |
| A fault script on a folder's history | A version over 40 s out of date, if the first holder has had at most 20 s without a fault since the edit | The old script was wrong: 0.4.0 already stated [that limit](bugs/follower-alone-serves-old-files.md), and promises that a follower keeps serving. **in-step** has the same 20 s. The old script can still fail |
| `awaitsMerge` | Any failure in the 15 s after a follower returns to a first holder with an old folder: 10 readings and 2 mirrors in one record, none in the other | The old test was wrong to demand answers from the instant that a link mends, since a follower must catch up first. Wrong and old versions are judged as before |
| `merges` backs up only when in step | A backup with an edit that no router had seen | The old plan was wrong: that is a stated limit with a test of its own. It also no longer backs up an edit that only the first holder has seen |
| Processor time is measured while clients finish | A late failure while routers are measured as starved. A quiet ending can also take an excuse away | The rule is the same. The old test was wrong to take missing measurements for calm |
| The shelf tests of spreading and of a lying door | Nothing. They also demand one upload, and give the door up after two misses | As strict. They caught four planted faults: no check of the hash, no giving up, too few doors and too many |
| `TestUnfinishedUploadsDoNotMeasureWhatIsStored` waits for each upload to be counted | Only a race within the test | As strict: it still demands exactly seven, before and after |

## What it still does not check

It replays no recorded hello, and has no hostile shelf, since both need a changed router. It does not send one file twice at once, erase history, or watch what an unconfirmed friend carries.
A restore that names a file as unsure is believed. Through SOCKS, "no friend is up" cannot be told from any other unreachable host.

## The check of the release

Every plan was played on a fresh seed, in a network with only loopback, and again after the last change to the product.
No run had `--known`, so "failed" includes the breaches of open bugs. The ratio is how long routers waited for a processor, over how long they ran.

### Before the last changes

These ran one or two at a time on three cores, of which the host stole up to half. The commit is the product's.

| Plan | Commit | Seed | Ratio | Result |
| --- | --- | --- | --- | --- |
| `invitations` | 0d5b38d1 | 205340865 | 7 | Passed: 20 tries, 13 of them void and unanswered |
| `visits` | 0d5b38d1 | 605532742 | 7 | Passed |
| `inboxes` | 0d5b38d1 | 675714876 | 7 | **Failed:** **taken** 1, by the audit's own wrong clock |
| `outside-inboxes`, six losses of power | 0d5b38d1 | 540026877 | 12 | Passed: 516 deliveries |
| `merges`, first draft with rivals | 0d5b38d1 | 252485356 | 8 | **Failed:** 2 old answers. **restored** 1 was the plan's fault |
| `merges`, second draft | 0d5b38d1 | 129690174 | 8 | **Failed:** 20 old answers |
| `histories` | 0d5b38d1 | 870254108 | 4 | Passed |
| `holders` | 0d5b38d1 | 637085447 | 5 | Passed |
| `return-tcp` | 0d5b38d1 | 456020895 | 9 | Passed |
| `old-disks` | 0d5b38d1 | 522710107 | 6 | Passed |
| `seizure` | 0d5b38d1 | 881434119 | 6 | Passed |
| `upgrade`, from 0.4.0 | 0d5b38d1 | 141478947 | 7 | Passed |
| `upgrade-first`, from 0.4.0 | 0d5b38d1 | 789452713 | 7 | Passed |
| `followers` | 0d5b38d1 | 719147334 | 11 | **Failed:** **served** 56, **answered** 5, **survives** 1, all while starved |
| `disks` | 0d5b38d1 | 490869849 | 10 | **Failed:** 6 refusals of one uncopied file, after its first holder's return without the folder. 45dacd64 mends that case |
| `steady` | 0d5b38d1 | 407057764 | 14 | Passed |
| `return` | 0d5b38d1 | 335827986 | 24 | **Failed:** **answered** 135, all while starved |
| `short` | d7574302 | 59100993 | 10 | Passed |
| `clients` | d7574302 | 920855029 | 6 | Passed |
| `overload` | d7574302 | 670131225 | 4 | Passed |
| `crowds` | fbba670c | 165846543 | 3 | Passed |
| `merges` | fbba670c | 608962900 | 3 | Passed |
| `outside`, six losses of power | fbba670c | 738381851 | 15 | **Failed:** **answered** 842, all while starved. No saved claim was lost, in 1,480 cases |
| `uneven` | fbba670c | 373492210 | 8 | **Failed:** **answered** 42 while starved, and **survives** 1 by an open bug. **invited** 4 were the check's fault |
| `inboxes` | fbba670c | 706613615 | 2 | Passed: 489 deliveries |
| `full` | fbba670c | 29989359 | 13 | **Failed:** **revoked** 8 and **invited** 12, as told below. Starvation or an open bug covers **answered** 2,174, **survives** 37 and **takeover** 7 |
| `rough` | fbba670c | 164469231 | 11 | **Failed:** **alone** 4, not traced, and **invited** 16, of which 9 were the check's fault. Starvation or an open bug covers **answered** 405 and **survives** 6 |
| `holders` | b281dad6 | 612381625 | 2 | Passed |
| `crowds`, now with a full and an empty disk | b281dad6 | 483438365 | 2 | **Failed:** **answered** 336 of 2,259 |
| `crowds` without those, to trace that | fbba670c | 483438365 | 4 | **Failed:** **answered** 447 of 3,050 |
| `crowds`, with a change that was to close two doors and did not | b281dad6 | 483438365 | 3 | **Failed:** **answered** 115 of 2,686, **survives** 19 |

### On the final product

This is 3410e3b4, with five to seven plans at a time on 16 cores. Of 24 plans, 18 passed. None gave a wrong byte or an unexcused old file, admitted a revoked link, or lost a claim or a delivery.
`outside` and `outside-inboxes` each lost power six times, and the upgrades were from 0.4.0.

| Plan | Seed | Ratio | Result |
| --- | --- | --- | --- |
| `histories` | 29860495 | 1.5 | Passed |
| `visits` | 913579521 | 1.4 | Passed |
| `merges` | 663756619 | 1.5 | Passed |
| `inboxes` | 303018606 | 1.0 | Passed |
| `outside-inboxes` | 262878787 | 1.1 | **Failed:** **taken** 3 of 162, as told below |
| `invitations` | 665590424 | 0.9 | Passed |
| `upgrade-first` | 866306703 | 1.9 | Passed |
| `overload` | 690657178 | 1.7 | Passed |
| `full` | 589589033 | 3.2 | **Failed:** **survives** 2 of 15,136. These look like open bugs: [other-holder-resets-an-answer](bugs/other-holder-resets-an-answer.md) 2 |
| `crowds` | 284409839 | 1.7 | **Failed:** **answered** 499 of 2,515, as told below |
| `old-disks` | 115877706 | 2.6 | Passed |
| `disks` | 472899230 | 2.5 | Passed |
| `followers` | 194992277 | 2.9 | Passed |
| `return` | 527327906 | 7.0 | Passed |
| `return-tcp` | 649534126 | 6.8 | Passed |
| `outside` | 8815096 | 6.9 | Passed |
| `rough` | 158363207 | 7.0 | **Failed:** **answered** 27 of 7,366, **survives** 1 of 7,747. These look like open bugs: [starved-routers-refuse-and-reset](bugs/starved-routers-refuse-and-reset.md) 12, [uploads-crawl-on-overloaded-links](bugs/uploads-crawl-on-overloaded-links.md) 15, [other-holder-resets-an-answer](bugs/other-holder-resets-an-answer.md) 1 |
| `steady` | 40660577 | 5.2 | Passed |
| `seizure` | 407219134 | 4.4 | Passed |
| `upgrade` | 583040520 | 3.6 | Passed |
| `uneven` | 828946424 | 7.9 | **Failed:** **survives** 9 of 8,573. These look like open bugs: [other-holder-resets-an-answer](bugs/other-holder-resets-an-answer.md) 8, [starved-routers-refuse-and-reset](bugs/starved-routers-refuse-and-reset.md) 1 |
| `holders` | 803288263 | 3.1 | Passed |
| `short` | 710117099 | 0.2 | Passed |
| `clients` | 528489253 | 1.7 | **Failed:** **survives** 1 of 238. These look like open bugs: [other-holder-resets-an-answer](bugs/other-holder-resets-an-answer.md) 1 |

### The causes

**A first holder on an old disk served old files.** In both runs of `merges` it had logged that its disk was put back, and still served once its 6 s of waiting for followers were over.
In the first, a follower was within reach all the time. In the second none was, and the standing signpost named exactly the backup's files. It now waits 20 s (d7574302). After those, [the limit](../docs/protocol/holders.md#limits) remains.

**A revoked link worked again,** for five requests in `full`, and the router ended the run with that reader listed. The command had taken 31.6 s, so it had given up waiting for the mesh. By the code it then says so, but succeeds.
The disk was replaced by an old one 54 s after the command began, and the mesh never gave the notice back, so it seems that no friend had stored it. Saving may take two minutes.
The manual stated that condition and the list of promises did not, which is mended. The check still counts such a case. The other three breaches were readers who saw their connections end 30 to 107 s after the revocation.

**Strangers were refused early.** Either their own router had been alone for 15 s, or it was starved and said that it was overloaded. Neither depends on the link. Only the first is now excused.

**One file could not be sent,** and wick said so. The outbox clears away drafts that are an hour old, and the audit's wrong clock of 40 days moves the router's time but not that of files. A real clock moves both.

**Three files were refused by a full disk,** in the last `outside-inboxes`, 1.6 to 2.3 s before the audit noted that disk as full, where it allows 1.2 s. The other two disks were full by then, and one of the three errors was the kernel's own. The check was not changed.

**`crowds` fails without starvation too,** in three of four runs of the unchanged product. Its mesh is so small that every router relays, also the two sites on their crowded lines of 2 Mbit/s.
With a change that keeps those two doors shut (on a6f51ce2), the seed 483438365 passed twice, having failed three times. So a relay on such a line is the likely cause, as [simulation had suggested](bugs/one-entry-opens-no-shelves.md).
Two runs do not prove that, and whether it harms as a shelf, an entry or a guard is not known. No test reproduces this case.

### Faults built in for the release

The merge that takes whatever comes had been missed since no merge in the plan had two versions to choose from. The one such case had gone when the plan began to back up only when in step, so that change was looser after all.
The case is back, at a site with no readers, and another site has the opposite one.

| Fault | Plan and seed | Breaches |
| --- | --- | --- |
| A merge takes whatever comes | `merges` 982542067 | Missed, with only the plan's own two. Its rivals were all later at the first holder, so a follower was right to take them |
| The same | `merges` 517272491 | Missed. The follower slept before it was in step, so the old disk came only after it had woken. That site now settles earlier |
| The same | `merges` 702404030 | **restored** 1: the follower went back to the backup's version |
| A merge keeps its own rival | `merges` 552899899 | **in-step** 98, **restored** 6 |
| A second router stores forms unsealed, and a first calls itself full for one file in 16 | `inboxes` 681894136 | **sealed** 60, **delivered** 56, **taken** 3 |
| No request travels with the hello, and nothing is shelved | `visits` 915689692 | **one-trip** |
| The same | `crowds` 536859039 | **shelved** 2, **answered** 1,140, **survives** 11 |

### The promises

The four main promises are the first four of the list. Visits, shelves, merges, invitations and inboxes each meet a rekey, a split, a wrong clock, and an old, an empty and a full disk. Shelves had lacked the last two.
The manual's pages for members also promise these things, which neither the list nor the audit has:

| Promise | Test |
| --- | --- |
| HTML in Markdown never runs | `markdown.FuzzRender` |
| Hidden files, leftovers and links that lead outside stay private | `folder.TestTheListHasWhatIsServedAndNothingElse` |
| An outbox does not show when its router came online | `TestRetriesDoNotShowWhenARouterCameOnline` |
| A mirror makes nothing executable | None was found |
| A second router never gets the site's key | In part, `home.TestAFollowerLearnsNothingOfTheFirstHoldersMachine` |

### More changed tests

| Change | Verdict |
| --- | --- |
| **invited** lets a reader be told that it has no friend up | The old check was wrong, since every link gets that answer. Another model found the new one sound |
| `merges` removes a held-back note before it fetches files back | The old plan was wrong, since no follower has had that file. Another model found the new one as strict. With such a file `wick mirror` still advises running it again later, which never helps |
| **taken**, `awaitsMerge`, and processor time while clients finish | The verdicts above stand |
| The packet fuzzer's least rate fell from 8,000 to 250 bytes a second | Lower, but the old one is wrong now that a crowded line may go so low. It still tests the product's own floor |
| The rigs of readers, owners and doors, the filter for posts, and the former known bugs of guards | As strict or stricter. Outgrown guards have a test of their new, slower rule |
| The tests of a folder's memory, of the first copy and of a follower that has stopped copying | As strict or stricter |
| An edit by a new link, five searches for a holder, "yesterday", and half-written files | As strict or stricter |
| A takeover after a stray hello | It had lost the case of a stray that still lives, which was then added |

[Unreported edits](bugs/untold-edit-waits-for-whole-scan.md) were to become a limit. A whole scan every 10 s would remove them, for 3% of a core among 100,000 files, so they stay an open bug.
