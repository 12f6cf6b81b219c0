# One initiator, and a sealed envelope around Noise

**Problem.** Tunnels must be silent to strangers, cheap under floods, free of clocks, and must come out right when both friends dial at once.
A friend on another network or version has to be recognised, although Noise rejects it.

| Option | Verdict |
| --- | --- |
| Noise IK with a timestamp against replays, as in WireGuard | Needs a clock that never goes back, and a key exchange for each forged hello from anyone who knows the public key, which is on every card |
| Both sides may initiate, with a tie-break afterwards | Two handshakes can each begin a new sequence, and the sides then have to agree which to keep |
| Noise KK inside an envelope under the static-static key; only the greater key initiates, and the other knocks | Chosen |

Only the last was built. Rejecting a stranger costs 1.2 µs with eight friends, against 38 µs for one X25519. The envelope's head never changes, so
it can carry version and network for `wick doctor`. A knock costs half a round trip when only the follower can dial.

Counters per incarnation stop replays for as long as the process lives. After a restart, each recorded hello can draw one answer. Closing that gap needs a
clock or a counter on disk, and an old disk would then lock a friend out.

**A copied key.** The first plan was to keep a new incarnation waiting until the old one fell silent, which delays every restart by 0.4 s. Now the new one takes
over at once, and only an incarnation that comes *back* is refused. A copy then costs its friends one restart.

**Failed.** The hold on a flapping link first ended on a timer. A link that had died again, but was not yet known to be dead, came up: 8 times in a test that
allowed 7. A hold now ends only when a packet arrives.
