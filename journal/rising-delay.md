# Telling a longer path from a queue

**Problem.** A link whose round trip rose from 20 to 320 ms stayed in use for 9 minutes. The least round trip came from two windows
of 5 minutes. It was that slow on purpose: link costs must not follow load, or they show where traffic flows.

All figures are from the tunnel's simulated network. "Shared" is five tunnels on one uplink of 0.5 to 8 Mbit/s with a 1 s buffer, four of them full.

| Option | Result |
| --- | --- |
| Believe a rise that lasts 20 s and swings little (94e2a07) | In 5 of 12 shared runs the figure rose from about 14 ms to between 169 and 933 ms. I had assumed that congestion control empties the queue every 5 s. It pauses for 100 ms at most, and learns a longer queue as the path |
| Believe it only while the router is idle | Not built. The link in the complaint was in use |
| Pause every backlogged tunnel once, for as long as the rise, and believe what is left after 15 s | Chosen. No rise in 96 shared runs |

The two ends pause at different moments, so the least delay of each direction is taken apart, and the two are added.

With the delay raised to 80 or 320 ms, at no, light and full load, both ends had followed within 30 s in 95 of 96 runs. In the
other, full in both directions at 80 ms, one end was later. A rise of 12 s is ignored.

**Failed on the way.**

- One minimum over the whole run kept the sample that had met half of the change. Five rounds of 3 s let it age out.
- Idle tunnels got no samples for 8 s at a time. The ping was skipped whenever an acknowledgement had just stood in for the heartbeat.
- Extra pings on every high sample moved the sending rate on stalling processors, to 1.39 times the line's. Delay that our own burst or a late timer explains now starts nothing.

**Limits.** A real rise costs the router's bulk transfers one pause of at most 1.25 s. A steady queue that others keep in front of our
downlink is not emptied by it, and passes for the path unless it swings.
