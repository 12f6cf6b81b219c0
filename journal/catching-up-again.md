# Catching up again

**Problem.** `Directory.CaughtUp` stayed true for as long as one tunnel lasted. So a router that had been in an island, or whose machine had been paused, answered while the news was still on its way.
[Arbiters](arbiters-that-answer.md) make that harmless for folders. A replaced holder, a reader and a program's second router have none, and for them it is a matter of how soon they hear.

**Decision.** Three changes. Each has its own test in virtual time, which was run without all three and with them, with 300 records of news and a line of 1 Mbit/s where one is named.

| Change | Before | After |
| --- | --- | --- |
| A router whose routes return after 5 s in an island catches up, and waits for no friend that is down | It had the mesh's routes and answered without the news for 0.63 s | 0 |
| A leap in a friend's time starts a catch-up | It answered for 1.04 s while the news came | 0 |
| A router compares trees with a friend that is catching up, once that has stopped fetching and has more blocks, or as many and has left out news | The news waited for the end of that friend's catch-up, which is 20 s to 30 minutes | It had come within 3 s |

The first two figures grow with the backlog. None of this is a guarantee: a record that is slow to come looks like a longer split.

## On real routers

A second router and one neighbour were cut off behind a line of 1 Mbit/s, while 900 sites were claimed. Links to three programs that it served were revoked, and it was retired from two more sites.
Requests then began every quarter or half second, from just before the line was mended. The cores were crowded. Times run from the mending to the end of the last stale answer.

| | Pages by a revoked link, of 90 | Pages from the retired router to its neighbour, of 120 |
| --- | --- | --- |
| 0.7.0, two runs | 4, until 18.3 s; 2, until 7.1 s | 9, until 2.1 s; 8, until 1.3 s |
| With the changes, one run | 0 | 2, until 0.2 s |

## Options that lost

- **Comparing with every friend that is catching up.** One with an empty disk differs everywhere, and all its friends would list its whole tree again and again.
- **Comparing as soon as such a friend has more blocks.** One with 2,500 old beacons and one new block then sent 2.0 MB while it received 2.2 MB, where a test allows a tenth.
- **A whole catch-up after an island.** That waits up to 20 s for each friend that is off, which at night is most of them.
- **Any tunnel that comes up as the sign of a pause.** Tunnels flap, and the paused end may never see its tunnel go down.
- **A new message with the length of the silence.** Friends of 0.7.0 already tell their time when a tunnel comes up, so none was needed.

## What it costs

Connections on the smaller side of a split are cut when it heals, and resume after the catch-up. A friend can make a router catch up once in ten minutes.
A side that has kept half of the doors does not catch up again, and a pause of under 5 s starts nothing.

A first form of the test of a pause passed without the fix, since it let the clocks run for 3 s while the news was made.
