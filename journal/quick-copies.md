# Why a follower copied more slowly than a reader read

**Problem.** In the audit's plan `followers`, a follower took 8 to 22 s over an edit of 3 MiB, while a reader beside it got 2 MiB in 2 to 6 s.
An edit becomes firm after 9 s. One that is uncopied by then is relayed for each reader, which fills the same links further, and is refused if the first holder fails.

**Method.** A build that logs each visit, each reply and each finished file played that plan with seed 9, on six cores that also ran tests. A round trip between holders takes about 0.5 s there.

## Where the time went

| Step | Time | Why |
| --- | --- | --- |
| A connection for the hashes of the pieces | 1.5 to 2 s a visit | A handshake, a greeting and the request each take a round trip |
| A pick that leads to another holder | As much again, each time | A third of first picks did. Each herald has its own order of holders, so the last good pick says little. The next were tried one after another, up to six of them |
| A second connection for the pieces | The same again | The first was closed |
| The pieces | 2 to over 17 s | All were asked for on one connection, which links then took for one transfer of 3 MiB. That waits behind every download of 2 MiB, and in line with readers of the same file |

## Options

The times are from the want of a large file to its rename, for every copy in one run that ended well. Copies that a further edit overtook are not among them.

| Build | Copies | Median | Longest | Relays of a large file | Routers waited for a processor |
| --- | --- | --- | --- | --- | --- |
| 0.7.0 | 11 | 10.1 s | 24.4 s | 80 | 0.9 times as long as they ran |
| Spare connections, picks side by side, and one connection for hashes and pieces | 17 | 10.6 s | 21.2 s | 40 | 2.2 times |
| **The same, and a connection for each of up to four pieces** | 24 | 4.7 s | 16.2 s | 30 | 3 times |

The first step shortened the median wait for the first byte from 5.0 to 3.5 s, and gained nothing in the end, since the bytes then stood in the queue. In the last run a reader's median for 2 MiB was 3.9 s.
In virtual time, an edit of 3 MiB took 7 round trips. It now takes under 5.5, and under 3.5 within a run of edits.

| Not built | Why |
| --- | --- |
| A connection that is kept and used again | Links send a flow that has carried much after all shorter ones, and forget that only after 5 s of silence |
| A spare connection at all times | Each follower would make a visit every 20 s, and [visits help to name a holder](bugs/followers-visits-name-a-holder.md) |
| All picks at once from the start | Two in three first picks are right, and a site may have eight holders |
| Large edits within the meeting | Its news would then wait behind downloads |

## What it costs

An edit of up to 4 MiB now goes before readers' downloads of over 1.25 MiB on a shared line. More than that is still copied as one long transfer.
During a run of edits, up to four connections for each folder are dialled ahead, and closed after 20 s without use. The run above had 617 visits for files, against 445.

## Wrong guesses

The dials looked like the whole cause, since they were most of what the log showed. The first change also stopped announcing early pieces as a long transfer, which did nothing by itself: a stream announces all that has been written to it.
