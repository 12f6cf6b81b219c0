# What an outside check found

**Problem.** Every test had been written by the author of the code under test. The [audit](../docs/audit.md) was written from the documents, and
judges only what programs see. Its first full run (seed 204572940, 17,296 requests) broke five of its thirteen checks.

| Seen | Cause | Remedy |
| --- | --- | --- |
| 11 breaches of at-most-once, 2 GETs spliced from two answers, one of which ended cleanly a byte short | A hello that lost a race left a copy of the stream at the second holder. A reader that resumed there was taken in, since the id matched | The reply carries a ticket that names one copy |
| 31 connections reset with both ends running | Four replies of "no such stream" ended a stream, and the second holder gave them while the first was paused | A holder knows its own tickets, and only it can say that the stream is lost |
| Then 2 downloads reset at the heal of a split | The split swallowed the reader's first ack, so the holder forgot a half-sent answer after 30 s | A stream that was acted on is kept for three minutes |
| On a saturated machine, tunnels at 0.4 Mbit/s | Delay that no cut could remove still caused cuts. In simulation, 50 ms of jitter left 6% of a line in use | Such delay is learned and discounted |

The first two needed two holders, a fault and a race at once. The session's own random test had one holder, and the test of second holders
had no open connection.

The ticket lets a reader ask one holder of a block whether it is up, even after a restart. An open stream and early data already told it as much.

For the delay, three rules were tried. Tolerating it after six cuts in a row made tunnels that share an uplink fill its queue (median 99 ms, one share of 3%).
Also asking that the tunnel's rate had halved did little better. Judging by the total of all full tunnels left 24 seeds of the sharing test unchanged.

An echo seemed to end cleanly when its router was killed. Linux had given the reset to the client's write. The client now counts that as being told.

## A collapse that fed itself

**Problem.** On a starved host, 562 of 10,119 requests took over 30 s, and finished requests fell from 7 MB/s to 1. Plain overload would have kept the rate.

Pinning the whole audit to a core showed nothing, since its own clients and links stalled. With only the routers pinned, and no fault at all, 40 routers on one
core fell from 10 MB/s to 0.05 within 25 s. Three loops showed in their counters and in `perf`:

| Loop | Evidence |
| --- | --- |
| Tunnels take a wait for a processor for a queue | On two cores, the slowest tenth of tunnels fell from 40 Mbit/s to 1 while a fifth of the CPU was idle. Smaller batches then raised the cost of a gigabyte from under 30 s to 80 |
| Every waiting stream sent three hellos each 3 s | Making hellos took 10% of the core after 5 s and 31% after 35 s, and detours 10% more. Answering them took under 1% |
| Routers wait over 900 ms for their turn, and tunnels drop | 160 drops in 10 s, each of which closes flows and so brings more hellos |

These changes were tried, each beside an unchanged build. The host was busy and its cores differed by a third, so only large differences count.

| Change | Result |
| --- | --- |
| One budget of retries for a router | Five times the bytes carried on one core, and few drops. On two cores it recovered in one run and not in the next. A better one was built in, and hellos now take 8% |
| The kernel's time of arrival, in place of the time of reading | No gain |
| Discounting delay that late timers explain | No gain |
| No tunnel below 20 Mbit/s | 1.6 MB/s for 1.1 after 70 s, but round trips of 0.5 s and ten times the drops |
| No trickle for waiting flows | No gain, though by arithmetic the trickle alone could fill the links |
| Pings after 60 s of silence and rescues after 90, not 4 and 10 | 3.4 MB/s for 2.6. Within the noise, and not pursued |

One run with both the budget and the floor carried the whole load on two cores. So did the budget alone a few minutes later: the host had become quieter.

## On several machines

The first run of the full plan on five machines (routers of 9f40009, seed 695361260) broke **answered** 4 times and **survives** 11 times. The run before it had set the
machines' dates wrong and back in whole seconds, which left two of them 1.0 s behind. So resets seemed to come before the kills that caused them. With each record moved by its
machine's offset, read from its clock files, no breach was left. The audit now compares clocks first, and refuses to start.

## A check that was too narrow

**once** left GETs out, since two holders may both get one. So it passed a build in which a slow holder stood in for itself, which a hostile trial then found.
It now allows a GET once at each run of each holder, and finds 166 breaches in the record of that build's starved run.

## A router that is alone

**Problem.** A partition of 36 s took all three tunnels of one router (seed 527129235). Its member's upload to its own block began 1.7 s into that, and was answered
0.4 s after the end. **answered** called the 34.8 s a breach, since it took a router to be joined to itself. The router had followed its rule: with no tunnel it is not caught up.

| Option | For | Against |
| --- | --- | --- |
| The router serves its own member | An island is served within 30 s, and one router is the smallest island. "Current" is only the best claim on this side of a split | After a start from an old disk it would hand uploads to a replaced holder. And any page open in the member's browser could poll a list of sites: when the line drops, those that still answer are the visitor's. Whoever can jam the line chooses the moment |
| The check leaves out such requests | Simple | A router that never recovered would pass |
| The check stops its clock while the router is alone | The same requests are judged, and the rest of the 30 s still binds | A member cannot read their own site offline |

The last was chosen. Promise 3 is about reachable blocks after one failure, and this took three. The rule that was held against the router is now itself checked, as **alone**.
The plan leaves two routers alone on every run. One has a block of no legs, since with legs it has no path to itself, whatever it believes.
In a full run (seed 896877355) their ten early requests waited 33 to 36 s, of which 33 s alone. The old check calls all ten breaches.

On that record the old check finds 1 breach in 6,015 requests, and the new one none in the same 6,015. In 19 other records of several machines, **answered** judges the same number of
requests as before, with the same number of breaches. **alone** fails only in the run above whose clocks were 1 s apart: two GETs seem to arrive 0.6 and 0.7 s before a mend.
In the others, no request arrived later than 0.75 s after its holder's last path was lost.

## A reset that the service dropped

A run of e07ba57 on five machines (seed 295690379) broke **whole** once: a service read a clean end where an echo's body should have begun. The reader's router had been stopped 69 ms
before the request reached the service, so the reset was close behind the request. Either a router had turned that break into an end, or the service's write of its header had been given the reset.
The service ignored that write's error, so the record fits both.

To tell them apart, we stopped a reader's router of that build 144 times, each within 5 ms of ten such requests through `CONNECT`. In half of the stops the holder was paused, so that request and reset arrived together.

| The service's write | Its read to the end | Connections |
| --- | --- | --- |
| Succeeded | Reset | 805 |
| Reset | Clean, as in the record | 585 |
| Succeeded, or another error | Clean, which would be the router's fault | 0 |

So the service now records a reset that its write got, as the clients already did. Only `ECONNRESET` counts. After a true end Linux answers `EPIPE`, so a router that ends a cut stream and then resets it
is still caught. `TestAnEchoTellsAResetFromAnEndBeforeItsHeader` has these cases.

A change that makes a failed check pass needs its own check. A build that closed cut streams in order still broke **whole** in 11 of 755 cases, and one that ended and then reset them in 7 of 761.
About 3,400 connections to a service that never writes, cut by 50 stops of a real router, gave no clean end. The same seed then had no breach in 12,994 requests.
The old record still cannot prove its cause.

## A reset that the router dropped

**Problem.** The router had made the same mistake. It ignored the error of its reply to SOCKS or `CONNECT`, trusting that a dead client would show in the relay. If that write, or net/http's own read,
was given the reset, the relay read an orderly end and passed half an upload on as complete: 395 times in 400. The audit missed it, since its clients wait for the reply.

Since 27c6345 a connection remembers a break from the moment it is accepted, whoever is told. The risk is the opposite error, an end that becomes a reset. So two real routers of that commit and of 36b744f carried
200 connections for each ending below and each of SOCKS, `CONNECT`, a forward, an upgrade and plain HTTP, with 3,000 bytes each. The clients' resets and half-closes were also tried with 0 and 14 bytes.

| Ending | What the other program sees, before | After |
| --- | --- | --- |
| The client resets before the reply to SOCKS or `CONNECT` | A clean end in 226 of 400 | Never a clean end |
| It resets after that reply, after an upgrade, or on a forward | Never a clean end | The same |
| It resets before the 101 of an upgrade, having sent 3,000 bytes | Those bytes and a clean end, 200 of 200 | A reset |
| The same, having sent 0 or 14 | No bytes and a clean end in 116 of 400. The other requests never arrive | The same, in 114 |
| It half-closes, or closes after the reply | All bytes and a clean end, but see below for a half-close before the 101 | The same |
| The service resets, whether or not the client is writing | A reset | The same |
| The service closes or half-closes | All bytes and a clean end | The same |

Three things remain, all older than the change:

- Until the 101, an upgrade is a plain request. When its client resets, net/http closes the connection to the service in order, and a client that half-closes gets a 502. The service gets none of the new protocol's bytes.
- A plain HTTP upload that is cut may likewise end in order, and only its length or missing last chunk shows the cut. An HTTP server took none of 600 for complete.
- A reset during a stream's first round trip may not reach the holder, as the reader has no session to send it in. That left a silent connection at the service for about 3 in 10 clients that reset within 16 ms.
  None had ended after 50 s, and all had been reset after 230 s. A holder gives up after three minutes of silence.

## Does it notice?

Each check fails on a doctored record. These builds were also spoilt on purpose:

| Build | Breaches |
| --- | --- |
| No `fsync` of claims, when five machines lose power | **on-disk** 1,330, **caught-up** 202 |
| Acknowledges a write that failed | **on-disk** 7 |
| The higher hash wins a tie | **agreed** 12, **standing** 2 |
| Caught up as soon as a friend is up | **caught-up** 100, **current** 1 |
| Stays caught up when its last tunnel goes down | **alone** 10 |
| Takes 31 s longer to catch up after that | **answered** 29 |
| Sockets close in order when the router is killed | **whole** 28 |

The second passed at first: a file that may not grow still takes records into its free cells. The audit's full disks now refuse every write. The short
plan's full disks last 2 s, which was too brief to catch it. It also misses the slow catching up, since it restarts every router within 30 s.
