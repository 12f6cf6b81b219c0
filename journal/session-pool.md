# One pool at the holder, and rescues that tell a queue from a failure

**Partly gone:** its rescues, and its fixed rate of admission.

[crowds.md](crowds.md) tells how 0.1 came to have a lobby, openings, eviction and parting. This entry tells what was wrong with them, and what replaced
them in 166b896. The session went from 28 named times to 14. It did not get shorter: windows, refusals that move on, and the backlog took more lines than the detours gave back.

## Steady downloads were reset

With no fault anywhere, up to 36 of 50 downloads that each read 200 kB/s were evicted. A reader promised each stream 8 MiB and stopped reading its flows at 64 MiB in all.
So the holder kept megabytes for each, counted only *received* bytes as progress, and saw none for as long as the reader's buffer took to drain.

| Option | Verdict |
| --- | --- |
| Count read bytes as progress, or a longer grace | The kernel takes a slow program's bytes in bursts that are seconds apart, and the holder still keeps the megabytes. Only the first was kept, as well |
| A window of a few times the recent rate | The kernel's first gulp earns the largest window. Not built |
| **A window of an eighth of what is left, which may shrink** | The bytes stay in the service. None of 50 is cut off; with 100 in the test the holder keeps under 3 MiB |

An even share for sending, with nothing to earn, failed on paper: downloads that wait for a narrow line look stalled, so each new one would take their room again until all were evicted.

## Pings, and hellos that nobody confirms

160 pings a second filled the lobby. A ping now leaves no state at all. Other unconfirmed hellos could do the same at a slightly higher rate, because a full lobby refused newcomers.
Now the oldest leave, from the entrances that have most, and 600 a second cost no page.

## Silence

0.1 waited 10 s before it moved a silent stream, since earlier rescues had turned queued downloads into a storm: each sent the same bytes again, at a new flow's priority.

| Option | Verdict |
| --- | --- |
| Move after 2.5 s, and rely on the trickle | A long queue is silent for longer than that. Not built |
| The holder answers, but sends data only once the reader has chosen | The new flow always answers first, and real failures cost a round trip more. Not built |
| The holder refuses if it heard the reader lately | Needs a threshold between two paths' delays. Not built |
| **The hello names the last ping, and the holder refuses if that arrived** | Exact. A path that fails in one direction only is left after 8 s |

On `medium` in the simulator the longest silences of a fetch after its two lone failures were 3.6 and 3.0 s.

A dead holder's stream used to wait three minutes if the other holder's answer differed. It is now reset 9 s after that answer begins. We first chose 4 s of silence, and the audit saw three
downloads reset by the death of a mere relay, since a repair can take 6 s. The price is that a repeatable request is also reset when
its own holder is merely cut off for that long, and a second one answers differently or is too slow to compare.

## How much to put on the line

The trials use the graph of `crowd-300` with ideal links, its crowd of 65 pages a second alone for 60 s, a deadline of 30 s, and one of the two holders killed halfway: 3,887 pages.
A seed draws the guards, and so the line's width. Each cell is one run.

Our first version let a page fade from the count over 8 s from its admission, as 0.1 did over 10. A trace showed 10 more pages a second entering service than left it: links serve
the newest first, so old pages starved, faded, and made room for more. It also measured the round trip behind its own queue, which raised the limit from 4 to 10 MiB. Now a page fades only while
its reader is silent, and only visitors that found the line quiet are timed.

| On the routing of 0.1 with both guards in use, seed 1 | Failed | Median, s |
| --- | --- | --- |
| 0.1.2 | 951 | 14.8 |
| The pool, and a floor of 4 MiB | 756 | 11.9 |
| The pool, and **a floor of 2 MiB** | 713 | 7.5 |

It was not better everywhere. With seed 4 the pool failed 448 and 0.1.2 failed 114, and with seed 2 the slowest 1% took 7.3 s against 3.5. We put that down to 0.1's rule for using a second leg, which waited for a queue on the first.

| Round trips of pages on the line, at 35fa7d3 | Seed 2: failed, slowest 1% | Seed 3 | Seed 5 | Seed 6 |
| --- | --- | --- | --- | --- |
| 1.5 | 0, 11.7 s | 0, 5.2 s | 744 | 0, 9.2 s |
| **2** | 0, 10.1 s | 0, 4.8 s | 1,460 | 0, 14.7 s |
| 3 | 33, 28.7 s | 0, 3.8 s | 1,497 | 0, 7.0 s |
| 2, and links never serve the newest first | 0, 9.4 s | 0, 4.0 s | 429 | 0, 6.7 s |

No value wins on every seed. Two leaves room to grow on a wide line, and lost no page where three did. The last row looked like a clear gain, but once a guard answered straight to the entry
it was gone (slowest 1% of 3.6, 9.6 and 8.2 s against 2.9, 8.3 and 9.1; 982 failed against 973), so the links were left alone. Where pages still fail, the line is narrower than the crowd.

**Slow acknowledgements.** A reader that acknowledges a few bytes now and then looks like a slow line, and its page counts for up to 30 s. In `TestSlowlyAcknowledgedPagesHoldUpNobody`, ten such pages a second kept
another page waiting for 28 s.

| Option | Verdict |
| --- | --- |
| Fade a page that is behind 4 KiB/s | A reader at that rate still fills the line with two or three pages a second. Not built |
| Fade by age, as 0.1 did | That adds to what the line carries, which is the fault above. Not built again |
| **Admit 20 a second however full the line seems** (bb4e182) | The test's pages take under 2 s. `crowd-300` was unchanged on seeds 1 and 2, since its line carries more than that |

The price, by reasoning, is that a line under about 8 Mbit/s gets more pages than it carries, as in 0.1. Over 20 slow pages a second that name many entries still make a queue.

## The order of the queue

Readers say how long they have waited, so the backlog after an outage is known on arrival. We first sent every page that had waited for 3 s behind the fresh ones. In `crowd-300` that left one silent for 42 s
and broke promise 3, in an overload that a plain queue would have spread thinly. So waiting *here* demotes a page only once the overload has lasted 16 s.

Racing a late hello at the other holder looked right for a holder's death, but in a crowd hellos are late because of the queue, and we estimated from the traces that a fifth of the pages went out twice.
The first race now keeps its holder, and a holder that has sent a reader elsewhere takes no copy of that hello.

## A flood of stalled downloads got worse

These are single runs of `BenchmarkCrowd/stalled-folder`. The new ones had a load of over 100 on 32 cores, and 0.1 was not run again beside them.

| Rule | MiB | Pages failed, of 55 | Median, s |
| --- | --- | --- | --- |
| 0.1, at b479e17 | 171, 174 | 2, 1 | 0.6, 0.3 |
| The pool | 261 | 3 | 4.2 |
| A stream that its window holds up counts for its program's buffers | 208 | 13 | 16.5 |
| Only: a hello that a busy holder takes at the second try refunds no retries | 265 | 0 | 6.9 |
| **Both** | 218 | 0 | 8.5 |

The window left stalled streams with empty queues, so they looked cheap, and a holder took in twice as many. And we suppose that serving in order, which suits an honest crowd, puts pages behind a flood
where 0.1's turns from the newest end did not.

That guess was mostly wrong. There were two causes, and the larger was not in the pool.

**Every herald was the flood's.** Since hellos are raced, one reader has every entrance's share. On the test rig a page beside such a flood took 3.5 s. In bb4e182 a visitor must also fit the share of its
*source*, the entry and pass that it names, and the page takes under 1 s. A reader can lie, so the entrance's limit stays. Most of a real flood's waiting streams had come by retries with an empty note, so those now name the entry
that first tries name. The second entry is not named, since that would tell the holder something new.

**The folder read the file once for each request.** Real pages were no faster with sources alone. A trace showed that they waited for nothing in the pool, and that their hellos never reached it. The holder's tunnels had gone
down, and its stacks showed 110 runnable goroutines on one processor, most of them working out a checksum of the same 64 MiB file, with the socket's reader behind them. We should have timed the wait inside the pool first.

| `stalled-folder`, on a machine with other work | Median of each run, s | MiB |
| --- | --- | --- |
| 0.1.2 | 0.6 | 177 |
| Before | 3.4, 4.9, 10.1 | 199 to 224 |
| **With sources** | 4.0, 4.7, 5.2 | 180 to 211 |
| And a source with over 51 waiting is sent elsewhere (c51de6d, removed) | 5.8, 9.6, 18.2 | 172 to 195 |
| With sources, and a socket's reader that never yields | 1.8, 2.2, 4.6 | 166 to 223 |
| With sources, and one request at a time reading a file for its checksum | 0.4, 0.4, 2.4 | 204 to 212 |

The same flood at a program, where nothing is summed, gave 0.3 s twice. We did not find out why the holder's peak is still some 30 MiB above 0.1.2's.

## A starved processor

`go test ./e2e -run '^$' -bench Overload -benchtime 1x` puts 30 real routers on one core, and offers 50 KiB pages between them for 15 s at each rate, with a deadline of 5 s. The machine had much other work, so the rates are rough.

| Pages finished a second, of those offered | 200 | 400 | 1,400 | Afterwards, at a low rate | Tunnels lost |
| --- | --- | --- | --- | --- | --- |
| 0.1.2 | 200 | 90 | 0 | None | 906 |
| The new core alone | 10 | 0 | 0 | None | 1,191 |
| With admission at the reader (9d484b0) | 107 | 139 | 116 | All | 0 |
| **The same, only when timers are 25 ms late** | 169 | 143 | 139 | All | 0 |

Holders cannot help here: by the time that one refuses a hello, most of its cost has been paid by routers on the way. So a router whose timers run late limits its own connections that await an answer.
We first took 4 ms for starvation, and the audit caught a nearly idle router on a busy machine refusing three requests. Now it takes 25 ms, and the newest 32 connections are never refused.
So at 1,400 a second half of the refusals came within 1.1 s, but at 400 the median failure took 3.7 s. The table also shows that a page then cost more processor time than in 0.1.2, since it crosses an entry and is raced.

## The pool in 0.2.0

A holder replies at once, but a new stream then waits in the *accept queue* until there is room for it. A holder knows a reader's *entrance*, which is the block
and the herald, and its *source*, which is the block, the link's pass and the entry that the note names. They share one pool of three resources.

| Resource | Limit | When it runs short |
| --- | --- | --- |
| The line: first pages that are on their way | Two round trips' worth of what readers have been taking | Streams wait, but 20 a second are admitted anyway. If the wait is long, first attempts are told Elsewhere |
| Memory, by an estimate that includes the daemon's | 88 MiB: about 1,800 idle connections, or 450 downloads that wait for the line | Streams wait. From 64 MiB, those that move under 4 KiB/s are reset, except the oldest 450 or so that are idle |
| Places in the accept queue | 2,048 | The oldest are sent Elsewhere |

An entrance or a source may hold at most four times what is left of the line or the memory, and only entrances with an even share or more lose streams. So a flood from one entry, or at one herald, leaves room for the
others. Streams are served in the order of dialling. Those that took 3 s to arrive are the *backlog*, which gets one turn in five.
While any stream has been queued for 16 s, all that have waited for 3 s count as backlog.
