# Telling a slow leg from a spoiled one

**Gone,** with [the package that had it](legs-and-junctions.md).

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

**That wait (146d130) had a price.** A verdict needs the leg to have been up throughout, and closes were not counted on a slow leg. So a guard that dropped sessions, answered 3 s late and closed the leg
voided every verdict. The mistake was to let the accused say how slow the mesh is.

- **Let a verdict stand if the leg was closed while it waited.** That ended all trials within 600 s, but it convicts on a test that was not fair, and readers were still worse off in 3 of 8 seeds.
- **Send a keepalive to the standby too.** Not built: a herald that drops a probe could then make a standby's leg speak, and so link the two.
- **Wait for the quickest guard's next keepalive, which comes anyway (a3c4bde).** A slow mesh delays both guards, and one guard can delay only itself. Closes of a slow first leg now count as well.

A review found two faults in that. Where only some routers are slow, a quick standby convicted an honest guard. And a guard that closed the leg whenever it saw an inquiry closed it too seldom to be counted.
So in 9bd5761 another guard's speed leaves the probes 25 s, and a test that a close has voided is repeated at once.

| A guard drops sessions and answers 3 s late | 146d130 | a3c4bde, with Poisson keepalives | Now |
| --- | --- | --- | --- |
| It closes legs at an age of 1 s: left after (8 seeds) | Never in 7 | 48 to 98 s | 48 to 98 s |
| At 15 s | Never in 6 | 56 to 358 s | 56 to 350 s |
| At 35 s | Never in 4 | 56 to 688 s | 56 to 358 s |
| The same: pages answered of about 57, in 20 minutes | 2 to 56 | 35 to 57 | 40 to 58 |
| On seeing an inquiry (6 seeds) | 242 s to over 20 minutes | | 88 to 1,054 s |

"Never" is 30 minutes. A guard that passes the sessions that follow a probe, and drops the others, beats any such test.

| Honest meshes: times that 180 owners moved their guard | 146d130 | a3c4bde | Now |
| --- | --- | --- | --- |
| 6 routers of 24 are 3 s slow | 16 | 48 | 18 |
| 4 are 6 s slow | 24 | 53 | 33 |
| 6 are 3 s slow, and one is down (300 owners) | 42 | | 86 |
| All are 0.5 s slow, and one is down | 26 | | 5 |

So where a mesh is slow in patches, owners move more than they did. A floor of remembered slowness cured that (38 for 86), and let the hostile guard escape again. We chose to leave a guard
that gets nothing through for half a minute, whoever's fault that is. When every router stalls for 30 s with no turmoil, 720 of them still draw 224 guards, as they did before (227).

146d130 came after a run of 9,000 real routers, so it was compared at a smaller size. With `wick-lab bench` on two graphs, three times each in turn, the slowest 1% took 1.04 to 1.80 s before it and
1.22 to 2.03 s after; the means were 1.43 and 1.66 s. Each rests on 14 fetches. In twelve simulated pairs of 300 routers, eleven were within 15 ms, and one went from 1.36 to 1.58 s.

Parked sessions looked for a leg every 25 ms, up to 200 times each. They are now woken when one comes.

Routers from before the doubt order work beside these. Such a door closes after its first `spoiled`, which reads as a verdict, and such a guest reopens at the first.
