# Flows are reliable byte pipes

## Problem

A hidden fetch crosses about 24 hops of home links, and its bare round trip is near a second. So the cost of a fetch is
its number of round trips, and then whatever it waits behind in 24 queues. The starting design had flows carry packets,
with TCP from end to end, and all of a block's sessions inside one tether flow.

## Options

| Option | Round trips for 50 KiB | What decided |
| --- | --- | --- |
| Packets, TCP with a small MTU | 4, by arithmetic | Not built |
| TCP with a large MTU | 2 | Built, as the [baseline](baseline.md); figures in [direct-streams.md](direct-streams.md) |
| Packets, and our own end-to-end congestion control | 1 | Not built. With a second of feedback delay, it must either start slowly or overrun 4 Mbit/s links |
| Byte pipes with credit on each hop | 1 | Chosen |

Tunnels already repair loss on each hop. Once they also keep order, a flow is a pipe that either works or is closed.
The session then needs no window, no retransmission timer and no reordering: only an offset to resume from. Each router
cuts the bytes to fit its own link, so a small path MTU on one hop concerns nobody else. The control loop is one hop long,
about 30 ms, and not 900.

The price is that a lost packet holds up its whole tunnel for one hop's round trip. At Lanternwick's loss rates that is
about one such wait per fetch, which we took for a simpler tunnel and for routing messages that stay in order with opens.

## Sessions inside tethers

Multiplexing sessions in one tether flow would hide their sizes from the queues on 15 of the 24 hops, so a page would wait
behind its own block's downloads. Letting the herald open flows to the guard's door would tell it who the guard is, and so
which blocks share an owner. A *branch* gives each session its own queue along the tether's existing path, and names no
address. It shows routers on the path how many sessions there are, which the volume shows anyway.

Nobody declares a priority. A flow's class is how much it has sent on that link, which a liar can only game by opening
more flows. Those share one lane with the rest of what that friend sends.

## One protocol for both legs

Owner to guard and guard to herald were first sketched as two protocols, with status reports flowing back. Both turned out
to be "keep this set of sealed things at that door". One protocol with an XOR of ids in each reply does both, gives 1 and 0
legs for nothing, and lets a returning owner send no more than any other router. The reports were not needed: the routing
table already says whether a herald is alive and whether it advertises.
