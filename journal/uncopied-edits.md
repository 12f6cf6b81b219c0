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
| A file that only the first holder had ended in a 502 after 33 s | The follower waited 25 s for that holder, which outlasted the reader's own try | Once it has met all other followers, a request waits for 13 s. For the earliest, that counts from the first holder's last word |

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

So the plan is steadier, and not steady. The last three failures were [a returned follower's refusal](bugs/returned-follower-refuses-what-another-relays.md), a 502 at a follower that was being retired, and [one reader's stall](bugs/one-reader-stalls-as-a-follower-pauses.md).

## Wrong turns

- The first wait for a change to become firm had no end. A change to a folder whose disk has gone never does, and an existing test hung.
- With the relay after the wait, the two waits for a silent first holder added up to 14 s, against a test's 12.5. A follower that has met all others now shows an earlier state at once.
- A reader of a file that was edited every few seconds then waited for each edit in turn, once for 31 s. A follower now gives up the earlier states of a path as soon as its own copy is none of them.
- A reader who was sent to an earlier state got 503 if the first holder returned in that moment. The page is now resolved anew.
- At first every request's 13 s counted from the first holder's last word. Readers who came just as that holder returned were then refused at once, and 3 of 4 starved runs failed, against 1 of 10 before.
- One of those runs showed a fault in the audit. It took a follower with no file to have a deletion that was made during the first holder's absence, and so did not recognise the open bug below.

## What is left

[A firm edit that nobody has copied](bugs/follower-refuses-page-as-first-returns.md) is refused until its first holder returns.
