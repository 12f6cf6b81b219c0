# Telling a slow leg from a spoiled one

**Problem.** When 9,000 routers overloaded after a split, round trips were 3 to 10 s for minutes. Echoes had 3 s and hellos 6 s. So doors called sound legs
spoiled, owners strayed and drew guards, and each new guard opened every second leg again. That was more load, and more samples for observers.

| 24 routers, 1 s at each hop, a fetch a second for 2 minutes | New legs beside the 17 that work | Guards |
| --- | --- | --- |
| Fixed waits | 162 | Changed |
| Now | 0 | The same |

## Options

- **Longer waits, or waits that double with each strike.** Beside black holes most strays are swallowed, so recovery takes several strikes and needs them short.
- **Waits that follow measured round trips.** When the mesh slows at once, the first echo is overdue before any slow answer has come. And a leg that is closed for
  silence never delivers its late answer, so nothing is learned.
- **Order in place of time.** An echo and its leg share a path and a class in every queue. If a round trip on the leg that starts 3 s later ends first, the echo was
  not merely slow. This needs no estimate, and costs 0.3 s and one round trip more when the leg is spoiled.

Echoes use the third. A hello has no working leg to be compared with, so it uses the second, and one abandoned leg stays open to hear a late answer. That leg closes at
a fixed time: a close in reply to the answer would let a router on it time its opener, past the padding.

Only first legs slow down the whole router, since anyone can name a herald that answers late. A hostile guard can still do it.

The same mistake had a second form. An owner took a late keepalive behind fillers for a crowded leg, so in the slow mesh five of six went to their
standbys too. It now compares that keepalive with a plain one sent just before. Likewise a guard asks for a keepalive before it widens a busy second leg.

The first test of the opposite case showed that the holder's lobby had silenced that rule: it keeps the queue off the leg, so fillers took 0.1 s at twice
the leg's capacity. The lobby's wait now counts too. With 55 pages a second offered to a leg of 20 Mbit/s, the median went from 3.1 s to 0.3 s, and 1,111 of 1,111
arrived in place of 907.

We then believed that a slow mesh changed no guard, but the test had self-tests switched off. A test's way is about five times as long as the first leg, so all its
probes were late, and the guard was blamed. Now a keepalive goes with the probes, and the verdict waits in proportion to the leg's round trip. Refusing any verdict on a slow
leg would have let a guard escape by answering late. The table counts the guards that 120 owners drew beyond their first two, in meshes of 24 honest routers over five minutes:

| Delay at each hop | Before | Now |
| --- | --- | --- |
| None, or 0.3 s | 0 | 0 |
| 1 s | 137 | 0 |
| 2 s | 226 | 0 |
| 1.5 s, for 40 s in every 100 | 120 | 0 |
| 0.5 s, with a router down at all times | 74 | 8 |

Beside three hostile routers of 60, over 16 seeds, failed fetches of 6,341 went from 218 to 241 for deaf ones, from 129 to 116 for black holes, and stayed at 1 for guards that drop.

**The wait has a price.** A verdict needs the leg to have been up throughout, and closes are not counted on a slow leg. So a guard that drops sessions, answers 3 s late and closes the leg after 35 s
voids every verdict. It was still in use after 30 minutes in 4 of 8 seeds, where it had been left within 272 s, and readers then got 2 to 12 of about 57 pages. We kept the wait, since the extra guards
show an owner to observers and this only silences one. A patch that counts closes on slow legs, and lets a verdict stand if the leg was closed while it waited, ended all 64 trials within 600 s and changed no
honest one. It has not been audited, and is not in the router.

This change (146d130) came after the last run of 9,000 real routers. With `wick-lab bench` on two graphs, three times each in turn, the slowest 1% took 1.04 to 1.80 s before it and
1.22 to 2.03 s after; the means were 1.43 and 1.66 s. Each rests on 14 fetches. In twelve simulated pairs of 300 routers, eleven were within 15 ms, and one went from 1.36 to 1.58 s.

Parked sessions looked for a leg every 25 ms, up to 200 times each. They are now woken when one comes.

Routers from before the doubt order work beside these. Such a door closes after its first `spoiled`, which reads as a verdict, and such a guest reopens at the first.
