# The baseline

**Gone.** It is the commit that others are measured against.

The first commit that does the main job with default settings is

    5b4c9a6f2a108ee65a804d2119d9f6bdfde73e90

Later versions are measured against it. At that commit `wick demo` starts twelve processes, hosts a page behind two legs,
fetches it, kills a router on the path and fetches it again.

It carries each connection as TCP from gVisor's netstack, with an MTU of 32 KiB, inside a session of its own. The SYN travels
with the session's hello, so a 50 KiB fetch takes two round trips: one for TCP's handshake, one for request and answer.
[direct-streams.md](direct-streams.md) tells what replaced that.

Tunnels, routing, flows and hiding were already in the form that the design and the first models suggested, so the
baseline is no straw man: it has hop-by-hop recovery, fair queues, four heralds and raced attempts.

## Against later builds

Twelve pairs of runs on a quiet machine, with 200 to 1,000 real routers and fresh seeds. Every run and its command is in
[full-size-0.1.md](full-size-0.1.md). The figures are the later build's as a share of the baseline's, for each seed.

| Mesh | Later build | 50 KiB, median | 50 KiB, 99% | 1 MiB, median | Delivered |
| --- | --- | --- | --- | --- | --- |
| 300 routers | cd5677b | 0.52, 0.49, 0.55 | 0.68, 0.54, 0.47 | 0.59, 0.65, 0.61 | 0.98, 0.98, 1.00 |
| 800, 800, 1,000 (the last two saturated) | ee4f058 | 0.52, 0.57, 0.50 | 0.62, 0.66, 0.59 | 0.68, 0.70, 0.64 | 0.99, 0.96, 1.00 |
| 200, lossy | 9de90b0 | 0.54, 0.53, 0.56 | 0.46, 0.67, 0.80 | 0.60, 0.58, 0.52 | 1.26, 1.03, 1.29 |
| 200, thin | 9de90b0 | 0.43, baseline failed, 0.52 | Baseline failed twice, 1.57 | Mostly failed in both | 1.06, 2.61, 0.94 |

**The median halved; the tail did not.** The aim was half the baseline's slowest 1%. On Lanternwick-like graphs one pair in six met it.
The slowest fetches wait seconds for their first byte, probably on a failure, and a saved round trip shortens that by less than half.

**Delivery did not improve** on those graphs, and the tail of 1 MiB fetches got worse: 7.7 to 12.8 s and 10.7 to 22.7 s, in the two
pairs where none failed. Finishing one transfer at a time may be why; that was not tested. The failures belong to a few owners. With 300 routers and seed 7102, router 154
is asked for 15 Mbit/s and has seven links of 10 Mbit/s, but one path to its guard. In the simulator it was answering 34 of the 36 fetches
that began and did not finish. [busy-blocks.md](busy-blocks.md) tells why files are not spread over a second path.

**The thin graph's tail is open.** Its slowest pages start in time and then trickle, also from quiet owners. One guess, not tested: a
large fetch that is starved has been served no more than a page has, so least-served-first no longer tells them apart.
