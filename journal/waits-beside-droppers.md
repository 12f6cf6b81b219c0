# Waiting less beside droppers

**Problem.** In 0.3.0 the slowest 1% of pages beside six kinds of hostile router was worse than in 0.2. We had blamed [polls](polls.md). A trace of every retry, fault, draw and poll behind each slow page showed mostly other causes.

| What the trace showed | Change |
| --- | --- |
| A reader's fourth hello left in the instant before its entry was convicted, and so was not repeated. The fifth went to fallback heralds, which had no tethers. Each cost 2.2 s | A new way is always tried, and the fallback heralds come seventh |
| An owner's silent poll led to a second, then to a test, and only then to a probe | Silence probes all its guards' legs at once |
| Beside a deaf router all three legs were silent, so there was no control, and they lasted for 30 s | After 5 s another door is drawn as a *scout* |
| A stray flow that may start at any friend took the best one half the time | It leaves that one out. In one small mesh, the worst of 24 seeds fell from 63 s to 15 |
| An owner waited 0.5 s for a guard that it had just condemned, and went back to it after 15 s although it had failed again | It leaves at once, and each such failure doubles the hold-down |
| An owner's own visits went only by its first two guards | From the fifth hello they go by any |

These are the slowest 1% in seconds, on seed 1 of the [hostile trials](figures/hostile.md). We did not measure each change alone.

| Design | `drop-entry` | `drop-guard` | `drop-sessions` | `deaf` |
| --- | --- | --- | --- | --- |
| 0.3.0, with the first mend for owners | 10.2 | 9.2 | 8.3 | 29.9 |
| The first two changes | 7.5 | 7.3 | 5.2 | |
| And a draw when all legs are silent | | | | 7.4 |
| **All** (d03a2d3) | 7.6 | 6.2 | 6.0 | 7.5 |

The draw first added a member, and a mesh that was only slow (2 s a hop) then gained guards, which a test caught. A scout is therefore no member until the others have failed, and is let go if one answers.

**A leak that the trace showed.** A standby that dropped polls got a test in every round, and so learnt the block. A herald could do the same. A poll that misses is now repeated through the guard, at another herald.

## Still worse than 0.2

**`drop-sessions`.** The misdeed begins 10 s before the load, and 0.2's self-tests had by then been along both of most owners' legs. Anything that probes as often closes the gap:

| Slowest 1%, s | Seed 2 | Seed 4 | Price |
| --- | --- | --- | --- |
| 0.2 | 5.3 | 5.8 | Self-tests named owners |
| **Today** | 7.4 | 7.7 | |
| `--keepalive 10s` | 5.2 | 5.3 | Three times the keepalives of every idle router |
| `--self-test 4s` | 5.2 | 7.3 | Three times the polls |
| Keepalives every 7.5 s, to the first guard only | 5.4 | 7.7 | Half as many keepalives again |

We kept the pace, since an idle router must stay within a small mobile plan, and observers that swallow keepalives [gain from more](leaks-found.md#more-frequent-keepalives). A quicker pace only where there are tethers would mark that leg.

**`black-hole`, seed 2.** All nine failed pages are one owner's. Three of its four friends lead to a black hole. The fourth is a feasible way to one door of 134, which its entries had drawn, and no door may be both.
Starting a leg at a friend that is not feasible would show that friend where the leg begins.
