# Many senders, one slow line

**Problem.** [Friends who all send into a slow line took each other's tunnels down](bugs/friends-swamp-a-slow-line.md), and [shares from the receiver](shares.md) had cost more than the bug.
Traces showed that the least rate was only part of it. With few packets getting through, the controller excused their delay as holdups and their loss as outages. Eight senders each kept the whole line's rate for many seconds.

**Choice.** A ceiling lies over the controller, and takes no excuses. The senders share one queue, so they need no message to back off together.

- It falls to 0.7 of what was delivered in a round trip that lost over a quarter behind a queue of 50 ms, or met a queue of 4 s. Above 64 kbit/s that takes two such rounds in a row, since a stall makes one.
- It exists only under 512 kbit/s, can fall to 2 kbit/s, and doubles in each round trip once the queue has gone.
- Patience is at least the time for eight packets from each friend, at the rate of the router's fastest tunnel.
- Pings and redials slow down with the path, a slow tunnel's tail probe is a ping, and the oldest lost payload goes first.

The 90 cases are simulated: 64 to 1,000 kbit/s, 3 to 16 friends who all send for two minutes, buffers of 0.1 to 3 s, and five seeds. Each row changes the one before.

| Version | Cases in which a tunnel went down | Times | Useful share of the line |
| --- | --- | --- | --- |
| Before | 90 | 2,609 | 0.52 |
| The least rate is a window that halves on loss; slower pings and tail probes | 79 | 1,913 | 0.54 |
| A ceiling at any rate in its place, with a queue of 0.5 s; patience for the whole line | 25 | 78 | 0.60 |
| The oldest lost payload first; a gentler way back; the first probe measures the line | 2 | 8 | 0.74 |
| Only on slow paths, after two rounds, and with a queue of 1 s | 12 | 36 | 0.77 |
| A queue of 4 s; the time that an answer lay unread is left out | 19 | 58 | 0.78 |
| **The rate of a backlog, as below** | **14** | **36** | **0.78** |

The fourth row was best here, but took a line with delay spikes down to half its rate. With a queue of 1 s, a tunnel beside somebody else's queue of 3 s got 25 to 42 kbit/s, against 327 to 581 before and 506 to 642 now.
Beside a queue of 1 s it gets 156 to 337, against 141 to 434. When the line then became fast, the slowest friend of each kind of line delivered 7 to 689 KiB in 15 s. Before, that was nothing on 13 of 18.
Tunnels on the shallowest buffers still count as lossy.

## A line that has just become slow

The controller also excused a line that had fallen from 20 Mbit/s to 256 kbit/s, and put up to 97 s of data into it. A round trip is then too long to wait for.
So the ceiling takes the rate at which packets arrive, once they have come for a second at under half the pace of their sending. The first flight, of up to 10 s, remains.

That alone made [guards move](bugs/pages-move-a-slow-entry-or-guard.md) in 26 of 48 cases, against 3. The wait for a probe was 64 of the link's present round trips, and those were now short again while the probe was still late.
With four of the longest recent round trips as well, it was 1 of 48.

## Tests that passed by their draws

The new handshake sends other datagrams, so every seeded test drew other numbers. With four other seeds, the old code failed three to six of its own tests each time. Three more causes were mended.

| Seen | Cause and remedy |
| --- | --- |
| One of four tunnels kept 85% of an uplink | It took the queue of newcomers for somebody else's. Cuts beside a tunnel that is still searching no longer count as futile. One case of 36 still shows it |
| After a friend's small socket had overflowed, the rate was under 0.9 of the line 1.5 s later, on 3 seeds of 12 | Steps stay small near the last cut. A cut without a queue, at a friend that reads slowly, no longer does that: 0 of 12 |
| Too many notes seemed to be passed on | The test counted one note twice when it came round a ring |

Small steps only up to 1.1 times the last cut passed the tests' own seeds, but failed 14 cases on six other seeds, against 9. It was not kept.
