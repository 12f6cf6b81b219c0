# Tunnel performance

This page was part of the manual. Unless it names another release or commit, its figures are of releases 0.3.0 to 0.4.0, which is what "now" and "this release" mean below. [The manual](../../docs/performance.md) has the current ones.

These figures are for `internal/core/tunnel` alone, in virtual time: `go test -v ./internal/core/tunnel`. [router.md](router.md) has those of whole processes.

A sender that always has data fills at least 99% of lines from 4 to 100 Mbit/s, with up to 10% loss or 185 ms of delay. If the uplink is set right, packets
wait 3 ms in the line's queue at the median, and 6 ms at the slowest 1%. If it is wrong or not set, they wait up to 19 and 40 ms.

Some lines hold all packets now and then, as Wi-Fi does. With holds of 5 to 300 ms, two to eight times a second, a sender uses at least 94% of the remaining time on lines from 2 to 25 Mbit/s.
It keeps a longer queue on such lines, of up to 32 ms at the median. With jitter of 30 to 100 ms it uses at least 95%.

A friend that is short of processor time is sent only as many downloads as it can read. With a round trip of 8 ms, and over three times as much to send, an urgent payload takes 45 to 70 ms at the median.
It takes 125 ms if the friend stands still for half of the time, in spells of up to 250 ms. Two seconds after the friend recovers, the line is at least 90% full.

The tests hold these limits on a line with a round trip of 30 ms:

| Event | Limit |
| --- | --- |
| 50 KiB after any idle time | The line's own time and 3 ms |
| One lost packet | One round trip more; 30 ms beyond that if it was the last of a burst |
| Silent cut | Down in 0.6 to 1 s |
| Cut heals, or friend restarts | Up in 0.4 s |
| Stalls of 0.9 to 4 s, again and again | Down once at most |
| Silent cut, after a stall of 1.2 s | Down in 2.5 s |
| A router stands still for 0.45 s, and then for 1.3 s | Stays up |
| Idle tunnel, both ways, with headers | 700 B/s; 40 B/s if [thrifty](../../docs/protocol/tunnel.md), or 100 B/s by TCP |
| 5 MiB at 10 Mbit/s, with UDP throttled or cut to small packets | 16 s; 25 s if the throttle queues packets instead of dropping them |
| Eight friends on a line of 64 kbit/s | All up in 15 s |

## Limits

- Only a sustained transfer overrules an uplink that is set too low. A line that has grown faster is noticed within 2 minutes.
- An uplink that is set ten times too high loses about 2 s of the line's data in the first large transfer, and pages wait while that is sent again.
- Only a friend on Linux tells how long packets wait for its processor. At others that wait counts as the line's delay.
- If the path's delay rises by more than 15 ms, a full tunnel runs slowly for up to 30 s.
- On a lossy path with a round trip of 160 ms, long holds can cost a sixth of the remaining time.
- Several friends who all send at once into a line of 128 kbit/s or less can take one another's tunnels down.
- UDP that is throttled to 3 Mbit/s or more is taken for the line's speed.
- A buffer of only a few milliseconds shows no delay, so up to a quarter of a full tunnel's packets are sent twice.
- Tunnels that fill one uplink share it unevenly, and give way to other traffic that keeps its queue full.
- To save processor time, each hop delays a download by up to 12 ms and a page by up to 2.5 ms, to send it in [trains](../../docs/protocol/tunnel.md).
