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

## ML-KEM

**Problem.** Whoever records members' lines could open every tunnel once X25519 is broken, and then follow flows from router to router.
ML-KEM-768 needs 1,184 bytes one way and 1,088 the other, while a hello has 512 at most and is repeated four times a second to a friend that is off.

The design was to exchange it inside a first session, and rekey at once. That has a session under X25519 alone, which must be kept empty, and two more round trips. It was not built.
`KKpsk2` first needs its key in the second message, so one handshake can carry the whole exchange. Each row changes the one before. Times are medians until both sides are up, in virtual time.

| Version | A restart, 30 ms away | The same, losing 10%; 30% | Only the other side dials: losing 0; 10%; 30% | 8 friends on 64 kbit/s with a buffer of 0.5; 3 s | 16 on 1 Mbit/s |
| --- | --- | --- | --- | --- | --- |
| No ML-KEM | 102 ms | 114; 273 ms | 226; 266; 580 ms | 3.7; 7.8 s | 0.56 s |
| Three parts each way, repeated whole with a growing pause | 107 ms | 129; 1,561 ms | 238; 477; 6,370 ms | 13.2; 21.7 s | 0.95 s |
| Knocks say which parts are missing, and only lost ones go again | 109 ms | 129; 806 ms | 238; 941; 4,965 ms | 11.7; 19.2 s | 0.76 s |
| A friend that has restarted is dialled eagerly again, and no side knocks twice in a tick | 109 ms | 151; 777 ms | 240; 437; 1,489 ms | 11.4; 18.1 s | 0.74 s |
| Unanswered opening pings slow down, and TCP gets no copy of parts that are under way | 114 ms | 164; 812 ms | 243; 430; 1,566 ms | 10.2; 12.7 s | 0.72 s |
| **A new session has three of its handshake's round trips to work** | **114 ms** | **164; 812 ms** | **243; 430; 1,619 ms** | **10.2; 10.0 s** | **0.72 s** |

The first three columns have 200 seeds, and the others 20. At 30% loss with one side dialling, the worst of 200 was not up after a minute, against 21 s before.
A tunnel that resumes after an outage of under 150 s needs no new secret, so a heal costs none of this.

**Failed.** A new secret in every handshake took a thrifty tunnel past its 40 bytes a second, and made each needless redial on a slow line ten times as dear. So rekeys keep the secret for an hour.
Somebody who breaks X25519 and also reads a running router's memory can therefore open up to 65 minutes. Repeating the parts in one order never got through a buffer that holds one packet.

**Limits.** Friends are still recognised by X25519, so this does not stop somebody who has a quantum computer at the time. Hellos' heads and the leader's terms are sealed under X25519 alone.
`crypto/mlkem` draws the follower's randomness from the system, so the bytes of a simulated tunnel differ between runs, though no size or time does.
