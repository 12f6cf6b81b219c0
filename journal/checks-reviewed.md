# A review of the checks that changed after 0.6.0

A model that had written none of them read each change, and ran 142 fault scripts on 5d10e495, six at a time on a busy machine.

| Change | Verdict |
| --- | --- |
| The audit's check **alone** | It waits only while a stopping friend is seen to send on a link that is not cut. That router does have a tunnel |
| The audit's excuse for slow witnesses, and its checks **dark** and of restores | Stricter |
| `.ci/run` | A fault that was planted in each step failed the run, in both schedules. No test became heavy. [Moved packages](bugs/moved-packages-left-the-checks.md) had dropped out |
| [The leak test under churn](bugs/three-lucky-pairs-fail-a-leak-test.md) | Weaker for what only polls cause, which was mended |

134 scripts passed. Of the other eight, one found [a regression](bugs/fast-start-fills-a-slow-line.md), and one shows [an open bug](bugs/full-follower-waits-for-consent.md), as it does with 0.6.0.
Five had a set-up that was out of date or wrong, and their mended copies passed. The one that overloads a core failed while other scripts shared that core.
It then ran once more beside 0.6.0, each on a core apart, and both passed.

## The changes after 09fd872a

Another model that had written none of them read these, up to b4d36285. It ran single tests in virtual time, and no plan.

| Change | Verdict |
| --- | --- |
| The audit's forged links | Weaker in one case. No plan tries a plain `GET` with the true secret and a wrong pass, which does reach the program. The [veil](common-pass.md#a-part-of-a-link) leaves that secret only to somebody who has had a whole link |
| Tests that seek a link's letters in logs, hellos and a browser's files | Weaker, though their text had not changed. They saw only one link's long form, which no longer shares those letters with its short form or with other readers' links |
| The excuse for a deletion after the first holder's loss | Slightly wider, and right: an empty copy cannot have a deletion that came later |
| The excuse for a 502 at a restarted follower | Wider. It needs a sole holder that lacks that very file, but sets no limit to the wait, which was 34 and 36 s |
| `lab/explain`, for lost packets | Weaker. A silent tunnel passes if any share, however small, is blamed on loss there. Why the tunnel now falls silent was not shown |
| The front page in real clients, and the tests of locks and vaults | As strict. Stored files of keys are still counted exactly, and every file is still searched for a key |
| The model's digest check and `answer` | As strict. An ended meeting merges nothing, and `answer` now judges every moment at which a follower could relay |
| The model's `timely` | Weaker by [one open bug](bugs/unstored-change-outlasts-its-undo.md), at one deleted path after a lost write. The excuse went with the bug's fix |
| The model's planted stories | As strict. Each of the five changed plantings, and a new one, still breaks its invariant |
| The tests that went with shelves | Each test of a crowd has a successor for depots. The rest tested code that is gone. All four values of `shelves` open |
| Parities in place of copies, and the test of a revoked reader | As strict, or stricter |

Reading the new code found no wrong answer, but two faults, which single tests then showed at b4d36285.
A follower asked 16 times for an earlier version that another could not send, so its reader got a 503 after 219 and 262 s.
And an old disk that unlisted a site without news kept the common pass, although a later disk of 0.6.0 may have given that secret out.

Both are fixed. The tests that seek a link now seek both forms, and the excuse for a 502 ends after 45 s. The check in `lab/explain` is still the weaker one.

The probe with a wrong pass was not put back. While no link is stopped, the design lets such a `GET` through, so no check could refuse it.
Once one is stopped, its hello is the same as that of a plain `GET` by the revoked link, which the check **revoked** judges. Neither excuse could be narrowed, since no later fix touches its case.

## Two later changes

**`e2e.TestAFollowerServesNoIslandIfItsFirstHolderStaysDark` was wrong** once a follower [left no lost arbiters by itself](bugs/unnoticed-snapshot-counts-old-arbiters.md). It kills 12 of 17 routers for good, and wanted the follower to serve alone afterwards. It failed one run of the whole suite, and then 15 of 48.
A reviewer rejected our first replacement, which only added `wick confirm`, since that command could hide a stopped follower. The test now has the reviewer's form: the follower must be in step and serving before the command, and must later serve an edit from after it.
That passed 96 of 96, and failed twice of twice with a follower that stays dark. The four other tests of nights and splits with second routers each passed 14 of 14.

**The unit test of a crowd's ways is not as strict** since 20409e90. Two of its cases got heavier loads to fit a rule that was changed on purpose. It guards no promise.

**The test of `ping` through the interface wanted exactly two answers.** With a deadline, `ping` goes on sending until it has two, and one run of the whole suite got a third in the same instant. The test now goes by its exit status, which is 0 only with two or more.

**`program.TestAServerHearsNoLinkByHTTP2` counted a spare connection of Go's client against wick.** That client pools a connection only after it has handed it to the first request, so the next can dial again. It failed one run of the whole suite, and 6 of 900 on crowded cores.
With one connection for each host, none of 904 failed. A connection that wick ends still makes the client dial, and so fails the test.
