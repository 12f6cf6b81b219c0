# Early data without replay, and without trusting clocks

## Problem

One round trip in place of two needs the request in the first packet. Every herald and guard sees that packet, and it must
not be possible to replay it. Owners restart with old disks, have wrong clocks, and run second holders.

## Options

| Option | Why not |
| --- | --- |
| A one-time ticket fetched from the herald | Costs a round trip to the herald, about a third of the whole |
| A fresh value in the beacon at each start | An owner's return would cause routing messages |
| A durable list of hellos seen | Grows without bound, and an old disk forgets it |
| A time window and a list in memory, as in TLS 1.3 | A clock that is set back across a restart reopens the window. Small computers without a clock battery do just that |
| The same, with a lease written ahead every 20 s | An idle router writes for ever, or the first fetch after a pause is slow |

None of these was built; each fails on paper.

## Choice

The time window, with a floor that two independent things hold up: the clock at start, and the highest stamp acted on,
which is synced before the service sees a byte. That costs a sync only while readers are coming. Only the holder that
signed the current beacon takes early data, so two holders cannot both accept one hello. Anything that fails these tests is
held until the reader proves itself live, so a wrong clock costs a round trip and never a connection.

## What we got wrong at first

We thought that stopping replays made early data exactly-once. It does not: a reader whose reply is lost tries again, perhaps
at a second holder, and a herald can deliver the first hello late. No rule at the holder fixes that. So the proxy sends early
only what is safe to repeat, and all else waits for the handshake.

Nor did we see that a holder which *waits* for the reader and then uses the hello's data has used a packet that the signer may
also accept. The simulator's replaying routers found it (2 of 3,000 fetches). Such data is now dropped and sent again, so no
packet is used twice. The service can still see the opening twice, once from the packet and once from the reader. Removing that
means no early data for any block with a second holder: 3% of Lanternwick's blocks would take two round trips, and they would be
the slowest 1%. We kept the round trip.

## Left open

An old disk together with a clock that was set back lets a recorded hello through once more. The stamp shows the holder the
reader's clock to the second.
