# Edits that no second router has copied yet

**Problem.** The audit's plan `followers` failed two whole runs of the checks in a row, each time with 503s. Its edits are random, so one seed does not repeat a failure.
With three runs on six cores, each run failed. A build that logged every meeting, relay and refusal then showed four causes, and reading that code showed a wrong answer.

On that plan's full links a file of 3 MiB often takes over 9 s to copy. Changes are published in their order, so every later edit waits behind it, and the first holder fails with several unpublished.

| What happened | Cause | Now |
| --- | --- | --- |
| [Two followers refused a page that both had](bugs/followers-refuse-a-twice-edited-page.md) | Each gave up its unpublished copy, since the other's might be earlier | Each says from when its versions date, and gives up only what is earlier than the other's copy |
| A new file got 503, though it was under 9 s old | A relay to one reader ended the showing of "no file", which published a change that nobody had copied | [No relay while an earlier state may be shown](bugs/relayed-file-is-denied-again.md) |
| [The first holder refused after 20 s](bugs/reader-is-refused-before-the-signpost.md) | A follower that leaves just as a change becomes firm takes longer to stop | The first signpost counts, and a reader waits for 28 s |
| [A reader got an edit, and the next the version before](bugs/waiting-reader-gets-a-lost-edit.md) | Bytes were relayed before the change was published | They are relayed afterwards |
| A file that only the first holder had ended in a 502 after 33 s | The follower waited 25 s for that holder, which outlasted the reader's own try | Once it has met all other followers, a request waits for 14 s. For the earliest, that counts from the first holder's last word |

## One rule in place of three

Followers had three ways to avoid showing different versions. One named the latest changes that the other had copied. One named up to 256 earlier versions, but only after a notice. One gave up unpublished versions unasked.
Now each names, for each path that it is copying, the last edition that had all versions which it may show. The other answers with the stamp of its own copy if that is later, and is not ready to publish until the first has given way.
A path that only one of them knows to have changed again cannot be compared, so it holds up publishing until both have merged.

The model's stored stories and planted bugs pass unchanged, but for one step that no longer exists. Of 6,000 stories on fresh seeds, one broke an invariant, by [an open bug](bugs/unnoticed-snapshot-counts-old-arbiters.md).

## Options

| Option | Result |
| --- | --- |
| Send a small file's bytes with its change | Not built. It hides the first cause only for small files, and a meeting that has carried much counts as a download on full links |
| Publish each path by itself | Not built. It would also end the wait of up to 9 s behind a large file, but every holder's word is a vector today |
| Have a follower wait longer before it refuses | Not built. Such readers would be answered after more than the promised 30 s |
| Keep a connection for large copies open | Not built. A dial took about 4 s of a copy's 8 to 18 s, so many would still be late |
| **The five changes above** | Each has a test in virtual time that fails without it |

In virtual time, a reader whose follower leaves 8.9 s after the edit was refused at 20 s. With the first signpost counted it waits 18.6 to 19.0 s. On loaded routers the second signpost can overtake the first, hence the 28 s.

## Runs of the plan

These are all runs with seed 9, but for 17 whose cores were also crowded by builds or further runs. A run is *starved* by how many times as long its routers waited for a processor as they ran.

| Build | Starved | Passed **served** |
| --- | --- | --- |
| Before | 6 times | 0 of 3 |
| With the first four changes | 5 to 7 times | 9 of 10 |
| With one wait of 13 s for all | 7 times | 2 of 6 |
| With a wait for each request | 7 times | 4 of 6 |
| With the mend for runs of edits, and slot keys on | 7 times | 6 of 8 |
| With all changes | 1.7 times | 4 of 5 |
| In a whole run of the checks | 0.15 times | 1 of 1 |

So the plan was steadier, and not steady. The last three failures were [a returned follower's refusal](bugs/returned-follower-refuses-what-another-relays.md), a 502 at a follower that was being retired, and [one reader's stall](bugs/one-reader-stalls-as-a-follower-pauses.md).

## A second pass

These runs used a build that logs every hello, which itself fails the check **discreet**. Half had seed 9, and half fresh seeds. Most shared five cores with another run, or with tests.

| Build | Starved | Passed all other checks | The failures |
| --- | --- | --- | --- |
| 739bab45 | 6 to 7 times | 6 of 8 | The returned follower's refusal. Two readings that were refused 4 s after the first holder's return |
| With that refusal mended, and a wait of 15 s | 6 to 10 times | 4 of 5 | One reading that was refused 0.4 s after that return |
| With all changes below | 5 to 14 times | 5 of 6 | At 14 times, neither follower copied a file of 3 MiB in 15 s |
| 10d52fd4 | 1.4 to 3.3 times | 6 of 7 | With seed 9, a copy ended 0.8 s after the next edit, so the followers had given that version up |
| f11f21e0, with no log | 1.7 to 4 times | 3 of 3 | |
| The same with the mend for held-up notices | 5 times | 2 of 2 | |
| f11f21e0, in the plan `upgrade-followers` | 4 to 5 times | 2 of 3 | With seed 9, the follower had not copied a file of 3 MiB in 20 s |

No run had a wrong answer. All failures but the first are [the open bug](bugs/follower-refuses-page-as-first-returns.md), in forms that the audit does not excuse. It names that bug only for an edit of 9 to 15 s, and a reading that begins or ends during the absence.
**So neither plan is steady.** A follower takes 8 to 22 s over 3 MiB even when it is hardly starved, while a reader beside it gets 2 MiB in 2 to 6 s. Why it is so much slower is only partly traced, and that is the thing to mend next.

| Change | What it gains by itself |
| --- | --- |
| [A follower names what it would relay](bugs/returned-follower-refuses-what-another-relays.md) | A page in place of a 503 |
| [A look ends with its claim](bugs/retirement-hangs-a-followers-look.md) | After a retirement the other follower is back within 9 s in 21 cases of 21. Before, 8 of 17 took 16 to 20 s |
| A relay hands over the earlier state that it has found, or that it has found none | One search for each page, where there were up to three. The search that is gone took 1 to 5 s before each refusal in three starved runs |
| An earlier state is asked of a follower first | The second for which the silent first holder was asked |
| A request waits for the first holder for 14 s, and not 13 | A restart of 10 s took up to 13.2 s from that holder's last word. The test of that failed 11 runs of 200, and then none of 400 |

Readers of a small file share one relay, so a reader takes only a finding whose search began after it came. It may otherwise have seen something later.
The check after a failed relay of an earlier state stays. Nothing else tells a follower that cannot send its version from one that has moved on, and it costs time only after a failure.
The three waits in `holders/relay.go` stay too. They are for a change to become firm, for other followers to be met, and for the first holder to return, and the last two overlap.

| Lead | What was found |
| --- | --- |
| [One reader's stall](bugs/one-reader-stalls-as-a-follower-pauses.md) | It did not come again. The search found [another bug](bugs/busy-reader-crawls-without-heralds.md) |
| The 502 at a follower that was being retired | It did not come again |
| A copy of 3 MiB takes 10 to 27 s when starved, and a small one up to 11 s | A meeting that has carried 512 KiB sends every further copy to a new connection, which takes three round trips. Links never take a busy meeting for new again. A fresh flow for it would mend both, and was not built |
| A claim took 4 s at 9,000 routers, against 0.65 s | The lab times the command, which since 3bf1c464 also waits until a friend has a sealed page. Those leave every 2 to 4 s. Among seven routers in virtual time it took 0.5 to 1.4 s, and 0.02 to 0.04 s without that wait. The simulator's median among `medium`'s routers is 0.4 s |

## Wrong turns

- The first wait for a change to become firm had no end. A change to a folder whose disk has gone never does, and an existing test hung.
- With the relay after the wait, the two waits for a silent first holder added up to 14 s, against a test's 12.5. A follower that has met all others now shows an earlier state at once.
- A reader of a file that was edited every few seconds then waited for each edit in turn, once for 31 s. A follower now gives up the earlier states of a path as soon as its own copy is none of them.
- A reader who was sent to an earlier state got 503 if the first holder returned in that moment. The page is now resolved anew.
- At first every request's 13 s counted from the first holder's last word. Readers who came just as that holder returned were then refused at once, and 3 of 4 starved runs failed, against 1 of 10 before.
- A wait of 15 s, with the further search after it, put refusals just beyond the plan's absence of 17 s, so those readers had waited longer for nothing.
- One of those runs showed a fault in the audit. It took a follower with no file to have a deletion that was made during the first holder's absence, and so did not recognise the open bug below.

## What is left

[A firm edit that nobody has copied](bugs/follower-refuses-page-as-first-returns.md) is refused until its first holder returns.
