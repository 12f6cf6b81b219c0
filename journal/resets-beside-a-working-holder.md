# Resets beside a working holder

## The problem

The audit's plan `disks` failed once, and left one line: a file that never changes was reset after 2.5 s and no byte. Its reader used SOCKS, and had asked 0.4 s after the first holder was killed and started again without its disk. The follower was up throughout.

Go's client asks again if a used connection breaks, so this was a new one. A reset after so short a time then pointed to refusals.

## The sweep

We played that plan's twelve routers in virtual time, with three readers and one fault at a holder: a kill, a stop, a restart, a cut, a lost disk or a retirement. A run took 1 to 3 s of processor time. The sweep draws new keys each time, so it is no test, and was not kept.

The fault alone showed nothing in 15 runs. It took a stand-in for starvation: a third of the routers were each cut off once, for up to 2.5 s.

| Runs with a failed request | Before | After |
| --- | --- | --- |
| The first holder restarts without its disk | 3 of 60 | 0 of 180 |
| One of two programs' routers is killed or stopped; "before" has the first two changes below, and "after" has restarts too | 4 of 150 | 1 of 315 |
| All 21 kinds of fault; "before" has the first two changes | 3 of 252 | 0 of 315 |

The records of passing audits were the second source. We listed every failed reading in them, whatever had excused it.

## What was mended

| Path | Found by | Change |
| --- | --- | --- |
| [A holder without its disk refused](bugs/holder-without-disk-refuses-readers.md), or gave 503 on an open connection | The sweep | It sends readers on |
| After a lost holder, one search of under 4 s ended the request. A folder that had sent no head yet was never asked again | The test of the first change, which still failed 6 of 40 cases | Searches go on for 5 s, or 25 s for a folder, which says in its reply that it is one. Then 0 of 60 failed |
| [A stray hello spoilt a takeover](bugs/stray-hello-spoils-a-takeover.md) | The sweep | The takeover gets the stray's answer |
| A follower that waited for its first holder gave 503 the moment that returned, without asking it | Reading, after a record with 503s that only starvation had excused | Each newly met holder has 5 s |
| A search that was still queued at the reader counted as a slow holder, so downloads were reset after 25 s | Reading, after such resets in most records of `followers`, where the audit owed no answer | Such a search settles nothing |

Before these changes, six of nine runs of `followers` had a 502 within ten seconds of the retirement. One of the next nine had, but those were also less starved.

## Options for the holder without a disk

Only the last was built.

| Option | Against |
| --- | --- |
| Readers try longer after refusals | Every closed port is slow to show |
| It relays every file from the other holder | Twice the traffic, and a 503 whenever their meeting stalls |
| It takes each visitor, and then sends it on | Taking a stream drops the reader's hello to the other holder, and the reader backs off for up to 8 s |
| **It does that once, and then answers hellos with Elsewhere until a check succeeds** | With no other holder up, the error comes after 45 s |

A reply could also say whether a block has other holders, so that only their readers search for long. But no visitor should learn that. So the reset at a lone program's stop now comes after 8 s, and not after one search.

## Wrong guesses

- The first fix of the relay failed 1 run of 20 under the race detector. It read the list of meetings twice, and the first holder could arrive in between. With one reading, 300 passed.
- `e2e.TestAnAnswerThatDiffersIsNeverJoined` failed once in 162 runs of another change, and its message was lost. We guessed at a stray hello, but 360 such sites had none. In 210 more runs it passed, so it is untraced.

## What is left

- [Programs are still refused](bugs/refusals-outrun-a-late-holder.md) beside a late holder, and [a retirement resets the newest requests](bugs/retirement-resets-a-new-request.md).
- The one failure in 315 runs was a 502 after a program's router had stopped. Probably the other stayed hidden for longer than the search.
- In four runs of `followers`, four downloads were still reset just after their holder had returned from 24 s of absence. The eight runs before had 41. By reading, a queued search that finds a holder at its last moment gives that no time to answer.
- A follower whose copy has been emptied gives 503 while it cannot find its first holder. One sweep showed that. A reader takes any 503 as final.
- By reading, a relay that fails midway closes its connection in good order, and nobody takes that over. No record had one for a file that had not changed.
