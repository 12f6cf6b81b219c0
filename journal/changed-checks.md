# Changed checks since 0.7.0

Every change to an existing test, check or promise between the release (`ff9eca34`) and `1cfa0e9c` was checked by a model that wrote none of the changes.
It read the differences, played six earlier forms of tests against the new code, and planted three faults. Tests that are new since the release were read only where they changed after `d5d917e8`.

Three changes were weaker, and one wait was needless. No change lets the audit excuse a wrong answer, and one such excuse has gone.
The table gives the state at `1cfa0e9c`, before any repair.

| Change | Verdict | Why |
| --- | --- | --- |
| Audit: a follower that is stopped before it first serves | **Weaker** | It ignores when a reading ended. One that failed 9 s before the news crossed is no longer owed, though no stop explains it. If the news must cross before the reading ends, that is owed again, the author's six cases pass, and the record that prompted the change gets the same report |
| Model: three bugs are planted together with a later rule | **Weaker** | These are `unsaved-signpost-publishes-an-edit`, `vouched-follower-lags-unknown-to-the-first` and `stopped-follower-shows-earlier-version`. With only the original fix removed, neither the model's 300 stories nor the short tests of `holders` notice. Each line needs a test of its own, or should go if it is redundant |
| `history.TestNoErasureSucceedsWhileItsTextIsStillAtItsName` | **Weaker** | It demanded a failure, and now only a receipt. The command's code does fail on that receipt, but a search found no test of it |
| `e2e.TestAnErasureTakesItsTextFromAFoldersFormerCopy` | Stricter result, needless wait | It demands that no trace stays, but waits 8 s longer in its set-up. It passed 3 runs of 3 without that |
| Audit: takeover after a holder's return | Rightly changed | The old check wanted an arriving answer destroyed. The allowance needs a whole answer from a holder that was back in time, and ends at 30 s. Three new faults mark its edges |
| Audit: a restarted follower's refusal | Rightly changed | It now needs an earlier release, and ignores edits that the follower cannot have heard of. It names only a 503 or a 502, and a test shows that a wrong answer is not excused |
| Audit: no old version passes for a known bug | Stricter | An excuse was removed |
| Model: invariants | Stricter | **whole**, **shut** and **served** are new. **timely** and **forward** give way only to new faults and to the new `confirm`. The last wait is 8 s longer. New actions change which story a seed draws |
| Model: other plantings | Rightly changed | Their code has moved, and some have new stories. `followers-part-when-lost-bytes-return` went with its mechanism, and keeps its test in `holders` |
| Three tests of what followers show after a lost edit, and one of their lists | Rightly changed | They demand one whole edition, which is older than what they demanded before. [That cost is stated](whole-editions.md). `TestFollowersAloneAgreeWhileOneStillCopies` gives the same result without its film, so its comment names only one of two causes |
| Four tests of `holders` with new waits | Rightly changed | The earlier forms fail, but show no wrong answer: both followers agree, or an edit that no reader has had is not yet shown. The waits restore the case that each test is about |
| Two deleted tests of `RelayPage` | Rightly changed | The function is gone |
| Tests that were expected to fail and now must pass | Stricter | These concern withheld signposts, a restarted follower, sealed versions, visitors' names and a name in a style sheet. The restarted follower also passes its earlier story |
| Invitations, feeds, documents, folders without a list, consent to free a bin, old disks, upgrades | Rightly changed | Each demands the new behaviour exactly |
| `e2e.TestFriendsKeepAllThatAnOwnerOf300SitesAdds`, which is new since the release | Changed with the product, which now gives less | Behind a backlog of over a minute, a command no longer waits for friends, and says so. The test demands that, and waits 3 minutes before its old check |
| An erasure after an old disk and a rekey, which is new since the release | As strict | Its set-up confirms, as the status asks. Its check is the same |
| Lists of known issues | Rightly changed | The README must now have every open bug and limit |
| Signatures, fixtures and version numbers | As strict | Nothing that they demand has changed |
| Promises | No promise was reworded | Several rows name more open bugs as exceptions, so they admit more. One exception went with its fix, and one limit is narrower |
| States of bugs | As strict | Six limits are open again. Two bugs are fixed, and their tests must now pass |

Nothing in `.ci` was changed.

**Not checked.** The long tests of `holders` did not finish with the planted faults, on crowded cores. The model's own plantings were read, and not played.

**Found on the way.** `holders.TestThreeFollowersKeepAPageUpWhoseEditNoneHasCopied`, which has not changed, failed 2 runs of 60 at `d5d917e8` with no fault in effect. All three followers gave no page. The cause was not traced.

## What was done about it

| Change | Since then |
| --- | --- |
| The audit's follower that is stopped | The news must cross before the reading ends, as proposed |
| The three plantings | The rules for an unsaved signpost and a stopped follower each have a test of their own. **No test notices if the rule for a vouched follower is removed alone,** so that check is still weaker |
| The stranded text | `cli.TestAnErasureFailsOnWhateverAReceiptLeaves` demands the failure |
| The longer wait | It stays. Without it the test failed 2 runs of 10, since the copy had no history yet and the command rightly failed |
| The unsteady test | A signpost that came before its acknowledgement had ended the earlier edition. It now only pauses that |

## The names that have gone

Thirteen tests of 0.7.0 have no namesake. A model that wrote none of these changes matched each with its successor, by reading. None had to be put back.

| Test of 0.7.0 | Successor | Verdict |
| --- | --- | --- |
| `TestAConfirmationFreesABinOnlyWhileItsFollowerAsksForRoom` | `TestABinGivesWayOnlyWhenItsFollowerAndTheMemberAskForThat` | Stricter: an early consent must fail, and a confirmation frees nothing at any time |
| `TestAFrontPageRulesOutTheListUnlessTheMemberKnowsOfIt` | `TestThereIsNoListUnlessTheMemberKnowsOfIt` | Stricter: the list is also refused without a front page |
| `TestANameInAStyleSheetIsFound` | The same text, as `a.css` in `sources_test.go` | Stricter: it was expected to fail, and must now pass |
| `TestAReturningFollowerIsExpectedToStandInOnlyAfterItsSearchMetAFault` | `TestAReturningFollowerIsExpectedOnlyToRefuseAndOnlyAfterItsSearchMetAFault` | Stricter: the same cases, and an old version is excused in none |
| `TestAnErasureNamesItsTextInAFoldersFormerCopy` | `TestAnErasureTakesItsTextFromAFoldersFormerCopy` | Stricter: the text must go, where a failure sufficed |
| `TestAnErasureOfAllSaysThatItLeavesSealedVersionsAmongAnotherFolders` | `TestAnErasureOfAllSaysThatItLeavesSealedVersionsOfEarlierReleases` | As strict: the same checks, on sealed files in the form of 0.7.0 |
| `TestAFollowerShowsAnEarlierPageButListsTheEditions` | `TestAFollowerAnswersEveryReaderFromTheEditionThatItOffers` | Rightly changed: the old test demanded a list that disagreed with the page. Its step with a deletion is now one with an addition |
| `TestFollowersShowTheLastEditThatTheyHaveCopied` | `TestFollowersShowTheLastWholeEditionThatTheyHaveCopied` | Rightly changed: it still demands one exact text of both followers, which is now that of a whole edition |
| `TestAReturnedFollowerShowsWhatAnotherRelaysFromIt` | `TestAReturnedFollowerShowsWhatAnotherStillDoes` | Rightly changed, in the same way. The text that it demands is an earlier one, which is [a stated cost](whole-editions.md) |
| `TestAReaderGetsWhatARelayHasFoundOfEarlierStatesSinceItCame`, `TestAReaderWhoIsSentToAnEarlierStateMayAskAnew` | None | Both tested errors of `RelayPage`, which is gone. They cannot be put back, and the model's invariants **forward** and **served** cover what a reader sees |
| `TestTheListsFollowTheBugs`, `TestTheREADMEHasEachGraveOpenBugAndTheManualHasAll` | `TestTheREADMEHasOneLineForAllThatIsOpenWithTheWorstFirst` | Stricter: the README must have every open bug. The sections by cause, which the first tested, are gone |

## From `1cfa0e9c` to `701559c6`

The same model read every change to tests, the audit and the promises in these commits, which include the repairs above. It planted no faults. None is weaker.

| Change | Verdict | Why |
| --- | --- | --- |
| Audit: the news must cross before a reading ends | Stricter | It excuses fewer readings, and a new case shows that |
| Audit: the member resumes after a rival although the router has stopped | As strict | Only the played member changes, and no check |
| Audit: the later release's feature bits | As strict | The line that it patches had changed |
| `browser`: two tests of saving a page are gone, and one is expected to fail | Rightly changed | The fix that they tested [was undone](bugs/saved-page-lacks-its-pictures.md), and no release had it. A new test demands that no bare request reaches an alias, which covers what the test of private windows guarded |
| `holders`: the tests' arbiters answer a holder whose claims no friend stores | Stricter | They no longer hide the rule for unsaved signposts |
| `holders`: the tests' holders name their revocations | As strict | They named none |
| Model: a revocation succeeds once a follower has stored it or counts as warned | Stricter | It succeeds in more cases, as the command does, and **shut** must hold after each |
| Model: plantings, and the edition that a follower copies | As strict | They follow code that has moved, and one planting is added |
| `daemon`: the tests' folders give their list | As strict | A folder now needs that word, and the tests fetch the list |
| `e2e`: the island has 13 routers | As strict | The test is expected to fail, and with 8 it often could not show its bug |
| Promises | As strict | One limit is now called an exception, which means that it must be fixed |

## After `701559c6`

The same model read each later change that took a line from a test or from `.ci`, up to `2afa4f5d`. It planted no faults. The three rows before the last are its own changes. Another model, which wrote none of them, read those and the last, and planted no faults either.

| Change | Verdict | Why |
| --- | --- | --- |
| `node.TestRoutesLeaveAStallingLinkAsSoonAsASteadyOne` | Was **weaker**, and is mended | It asked only whether the link's route is usable, and no longer whether it is a next hop. That is right only after two stalls. With the old demand back before those, it showed that one outage counted twice, which was fixed |
| `tunnel.TestTunnelsShareOneUplink` | Stricter | No draw may fail, where one could, and each tunnel needs twice the share |
| `traffic.TestTheWidthOfALegNamesMoreOwners` | Stricter | It has one more demand |
| `directory.TestManyClaimsCostAboutTwiceTheLeast` is gone | Rightly changed | It came and went with a change that was taken out, and no release had either |
| CI plays each test of whole routers with [a seed](seeds.md) | As strict in one run | Limits and loads are the same, and a failure or a skip comes back from the seed's process. But repeated runs of one commit no longer try other draws, which now takes `.ci/seeded fresh` |
| `e2e`: a program's output is not read in virtual time | As strict | Its only callers there run `cp`, whose failure still counts |
| Tests of many links, a full guard, lost slot keys, an ailing entry and steady downloads | Stricter | They were expected to fail, and must now pass with the same loads |
| A busy reader without heralds | Stricter | It must pass, also for an unlisted site |
| A request that meets a restarting program | Stricter | Each request must be answered, where a refusal sufficed, also after 12 s. The fetch that followed the restart is gone, and the waiting ones show the same |
| Hellos for a sleeping owner | Stricter | They come twice as fast, and at most 2,048 may wait in place of 11,184. That bound is now the product's own constant, so the test would follow if it were raised |
| A ZIP of many files | Stricter | It must stay within the same memory, and must not pass for examined |
| Routing's property test | Stricter | It has one more invariant |
| The harnesses of `tunnel` and `route`, a fuzz target's seeds, an owner's wait for its openers, and a toll's stored form | As strict | They follow code that has changed, and demand the same |
| Promises | No promise was reworded | Exceptions went with their fixes, and three newly found bugs were added |
| Five tests that were expected to fail: a week in the outbox, a Go program's end, `link remove` in an island, an answer past its lease, and a script's forward to ssh | Stricter | They must now pass, after the same faults. `link remove` must fail with status 3 and its reason, where any failure sufficed. The answer must be cut, and must arrive whole if the lease returns |
| `e2e.TestSSH` and `stopped.txtar` | As strict, and stricter | Their forwards have `--ssh`, which no other program's forward gets. The second also demands a refusal without it |
| The model's planting for a follower without a lease | As strict | It plants the same fault in the same condition, which now has a name, and must break the same invariant in the same story |
| `e2e.TestFailureOnThePath` tries up to four owners | As strict | Only the search for a path has changed, and it begins as before. The fault and the limits are the same, and it still fails if no path has such a router |

## After `2afa4f5d`

A model that wrote none of these changes read them and the code that they check, up to `0ba1c9df`. It ran nothing.

| Change | Verdict | Why |
| --- | --- | --- |
| `session.FuzzHello` knows a slot's cover (`485247db`) | Rightly changed for that cover, and otherwise stricter | Under a slot's cover the hello itself says whether a pass is withheld, so the old demand was wrong there. Every other cover, also an unknown one, must still count as withheld. A hello without a cover must now keep its own word, and no content may be read from under a cover |
| CI's fuzz targets keep their files in memory (`16377080`) | As strict | The targets, their counts and the limit of 10 s are the same, and no target depends on a sync. Only the stored inputs still meet a disk, in the ordinary tests |
| `study.TestDefaultsLeaveOnlyTheFirstHop` expects `traffic-full-line` to fail (`0ba1c9df`) | Rightly changed | Every analysis that the test had at `701559c6` is held to the same 20%, with the same seeds. The new one is told more than the logs, and shows [an open bug](bugs/friend-notices-a-full-line.md) that the promises name. Its subtest fails once that no longer shows, but would not notice if the leak grew |

## After `585d2b71`

A model that wrote none of these changes read each that took a line from a test, the audit or `.ci`, up to `a80b836f`. It ran only the tests that it added, and planted no faults.

| Change | Verdict | Why |
| --- | --- | --- |
| The audit's member opens a public site again that a rekey beside a rival has unlisted | **Weaker**, and now has [an open bug](bugs/stopped-rival-unlists-a-site.md) | It does so whatever the command has said. Only `e2e` would notice a rekey that always unlisted beside a rival |
| Five tests went with the order by due times | Three were **lost needlessly**, and are back | They hold in the order of sizes too. One other is now expected to fail, with an open bug, and one tested only the order that has gone |
| **invited** lets a GET with the secret alone arrive | As strict on the probes that it had | Half of those keep their cookie, and are judged as before. The others are new, and may get no answer. Their excuse is wider than [its bug](bugs/wrong-pass-reaches-a-program.md): it also holds after a revocation, and would outlast a fix |
| The upgrade plans start from 0.7.0, cut no link, and have lost two excuses | Stricter | But no plan now upgrades a running mesh from 0.6.0 |
| `holders.TestAFileStaysUpThoughItWasEditedAsItsFollowerReturned` repeats its story until the follower wins a race | Rightly changed | It was expected to fail. Every round is judged, and the refusal after a signpost is [still open](bugs/restarted-follower-refuses-an-edit.md) |
| A follower without a lease may keep an earlier edition | Rightly changed | Only with no signpost and no other follower. The old demand holds otherwise, and 120 stories cover the new case |
| The two slowest lines have 60 seeds | As strict | A third may fail, as before, and that now names an open bug |
| Planted loss, a crowd's ways, and linked blocks | Stricter | The first has lost its allowance, the second has tighter edges, and the third pools eight runs under the same bound |
| The doctor's two warnings of a former address | Rightly changed | Those files are now held back, and two tests demand that |
| A takeover uses a key file in virtual time | As strict | Its demands are the same, the rekey must now exit with 0, and the next test still types a phrase |
| An addition that friends have no room for exits with 3 | Stricter | The words and the time are demanded as before |
| The tests that were expected to fail, of bugs that are now fixed | Stricter | They must pass. The PDF is now whole, and the recovered router has the mesh's notices. A saved page passes only with the extension, and the rest is [open](bugs/saved-page-needs-the-extension.md) |
| The tests of `lab/run` keep their routers' disks in memory | **Weaker** in one way, and left so | Events, limits and seeds are the same, but a restart that syncs too much would no longer be late there. The cause of [the failure](bugs/every-event-test-is-unsteady.md) is only inferred |
| A PDF's font of bitmaps, a second rollback, a phrase's screen and an upload's last words | Stricter | That font must now be refused, and the others have one more demand each |
| Plantings, `unnoticedCopy`, the holders' mesh, and mocks and rigs that follow new code | As strict | Each plants or demands the same. `unnoticedCopy` clears a memo that would have made its tests easier |

It also tried to refute each exception that [the promises](../docs/promises.md) have gained without an open bug.

| Exception | Verdict |
| --- | --- |
| A silent friend is awaited for 6 s after a quick restart | Not refuted. That friend has been silent for 20 s before, so it is [the same limit](bugs/long-silent-friend-hides-a-rekey.md) |
| Any member sees that an unlisted site exists, and its guard sees when it is up | Not new, since the threat model had both. But it is a choice and **no limit**: addresses that only a link can recognise would hide the site, at the price of one public order of claims |
| A depot's router with a link can tell which pages it sends | Not new, and off by default. Private retrieval would hide that, so it is no limit either |
| An old disk gets an unused invitation, or an option that shows more, only as a command | Not new. It is the safe side, and the member is told |
| A phrase brings back links with no exception | Slightly too strong: [three kinds of spare link](bugs/phrase-misses-a-random-link.md) need `--link` |
