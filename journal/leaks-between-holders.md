# Leak studies with holders that meet

**Problem.** Runs M and O of [the leak studies](figures/leaks.md) played a follower as so many fetches of telling sizes. Holders now [meet](holders-that-meet.md) on one long connection, look more often when alone, and relay files for readers, and a signpost has replaced floors. Nobody knew what that shows.

## The model

| Option | Verdict |
| --- | --- |
| Run package `holders` in the simulator | Not built. It needs disks and goroutines |
| Schedule more plain fetches, at the times of looks and pings | Not built. A meeting is one session, and when a look happens depends on what the mesh does |
| **Play the visits on real sessions** | `lab/sim/holders.go`. Its pauses are the real ones, from `holders/pace.go`. The sizes of messages are estimates |

A simulated follower looks by both picks, meets, pings, copies each change in a visit of its own, and tries the next pick if it has reached itself. A first holder calls after its start. With `--relay` the follower lacks every file, and asks for each one that a reader wants.
`traffic-relayed` then looks for a leg that carries the observers' own sizes just after their fetches. A signpost's times are still modelled, now by the real wait.

## Measured

These are all the runs, each with 1,000 routers, 5% observers and seed 1. *Earlier* is the former model on the same routers, at commit 21da02e9. A figure is the percentage named by the best analysis, with its 95% interval.

| Run | Trials | Earlier | Today | Both holders: earlier, today | One, if told the other |
| --- | --- | --- | --- | --- | --- |
| M, unlisted | 2,793 | 0.82 (0.55 to 1.23) | 0.72 (0.46 to 1.10) | 0.14, 0.14 | 0.52, 0.52 |
| M, public | 2,793 | 7.20 (6.30 to 8.21) | 6.84 (5.96 to 7.84) | 0.14, 0.14 | 0.48, 0.55 |
| M, public, with `--relay` | 2,793 | | 6.84 (5.96 to 7.84) | 0.14 today | 0.55 today |
| O, with 48 changes | 1,398 | 2.22 (1.57 to 3.13) | **3.08** (2.29 to 4.12) | 0.07, 0.29 | 0.75, 0.82 |
| O, with one change and other followers | 1,398 | | 2.07 (1.45 to 2.96) | 0 today | 0.11 today |
| P, one day: the same logs, scored twice | 1,398 | 10.59 (8.48 to 13.15) | 10.44 (8.34 to 13.00) | | |

- **O may be worse.** It names 43 holders where it named 31, and the intervals overlap. One seed cannot settle that. The models also differ: an earlier visit that reached the follower itself ended there, and now all 48 files come from the first holder.
- **The changes are the smaller part.** The first guess was that copied files cause the leak. But a site with one change still misses the limit of 1%, so the looks, calls and meetings after failures are enough. Which of those it is was not traced.
- **Relaying adds little.** In its run, the analysis that knows of it names 6.84%, and the best other 6.41%. The observers fetched each block only eight times. That it equals the row above is chance.
- **Today's runs cost more.** O took 23 CPU-minutes in place of 13.

## Not shown

Logs keep a flow's start and volume, so no analysis uses the pings of a meeting, whose random pauses mark it for as long as it lasts. The earlier model let its 48 visits stand for that too. Real observers may thus do better than any figure here.
A day is packed into 12 minutes, so absences last 40 s, and a lone follower's looks are far fewer than in a real day. Signposts are not played, so where one first appears is not scored.

What might mend O has not been built or measured: filler on the files that holders send each other, as readers' answers have, or sending them within the meeting, so that a change begins no session. Either would at best bring it down to the row with one change.
