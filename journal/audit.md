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

## Other breaches

- An echo seemed to end cleanly when its router was killed. Linux had given the reset to the client's write. The client now counts that as being told.
- With ten times as much waiting for a processor as running, up to 6% of requests took over 30 s. No answer was wrong, and the same seeds passed once the machine had room. Few requests finished for the
  bytes that tunnels carried then, which suggests that races waste capacity in an overload. That has not been shown.

## Does it notice?

Each check fails on a doctored record. These builds were also spoilt on purpose:

| Build | Breaches |
| --- | --- |
| No `fsync` of claims, with loss of power | **on-disk** 940, **caught-up** 4,604 |
| Acknowledges a write that failed | **on-disk** 7 |
| The higher hash wins a tie | **agreed** 12, **standing** 2 |
| Caught up as soon as a friend is up | **caught-up** 100, **current** 1 |
| Sockets close in order when the router is killed | **whole** 28 |

The second passed at first: a file that may not grow still takes records into its free cells. The audit's full disks now refuse every write. The short
plan's full disks last 2 s, which was too brief to catch it.
