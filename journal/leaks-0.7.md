# The leak studies of 0.7

**Problem.** This release changed first requests, routes and busy sites, and the threat model's figures were still [those of 0.5](leaks-0.5.md). No study was to get worse.

## Every run

All are simulations of 739bab45 with [the manual's flags](../docs/lab.md#leak-studies), each on one core. Later changes to crowds, to `mesh.Dial` and to second routers were not studied.
A figure is the percentage named by the best analysis of its kind, with its 95% interval. It leaves out `traffic-width`, which is new and has its own column. "Tolls" is `--age joined`.

| Study, seed | Tolls | Observers name | 0.7 | With the leg's width | [0.6](leaks-0.6.md) or 0.5 |
| --- | --- | --- | --- | --- | --- |
| A, 1, 9,000 routers | No | An owner: from routing; from flows | 0.02; 0.16 (0.08 to 0.30) | | 0.02; 0.18 |
| | | By fetching | 4.1 (3.6 to 4.7) | 5.9 (5.3 to 6.5) | 4.1 |
| | | The same, of observers' friends; a reader | 23; 3.5 (2.9 to 4.2) | | 23; 4.3 |
| J, 1, 9,000 routers | No | A crowded owner | 5.4 (4.0 to 7.5) | 5.3 | 5.3 |
| B, 1, 1,000 routers | Yes | An owner by fetching; a reader | 5.1 (4.4 to 5.8); 3.9 | 6.3 | [5.1](slot-keys-gate.md#2-leak-studies) |
| | | Two blocks as one owner's | 11.4 (10.1 to 12.8) | | 11.6 |
| C, 1 | No | An owner in a day: by fetching; also by polling | 6.9 (5.7 to 8.4); 12.2 | 9.8 | 7.4; 11.7 |
| C, 1 | Yes | | **8.8** (7.4 to 10.4); 11.8 | 11.4 | |
| C, 2 | Yes | | 7.4 (6.2 to 8.9); 12.1 | 9.8 | 7.7; 13.8 |
| C, 3 | Yes | | 7.8 (6.5 to 9.3); 9.0 | 9.4 | |
| D, 1 | Yes | An unlisted one: by traffic; from flows; by uptime | 0; 0.7 (0.4 to 1.3); 0.5 | | 0; 0.6; 1.1 |
| H, 1 | Yes | An owner: by watching readers; as its guard | 0.15; 0.25 (0.12 to 0.52) | 0.23 | 0.25 |
| | | What a friend reads: by sizes; pooled | 9.2 (8.3 to 10.2); 19 | | 8.9; 26.5 |
| H with `--depots --shared 80` | Yes | The same four | 0.12; 0.25; 9.2; 19 | 0.17 | |
| I, 1 | No | An owner: from flows; by fetching. A reader. What a friend reads | 1.7; 6.4 (4.8 to 8.4); 7.8; 91 | 11.3 | 1.7; 6.0; 8.2; 84 |
| I, 2 | No | | 2.2; 5.5; 8.8; 92 | 11.8 | |
| I, 3 | No | | 2.1; 6.3; 8.0; 92 | 13.8 | |
| I, 1 | Yes | | **3.1; 7.9** (6.1 to 10.1); 8.5; 73 | 10.6 | |
| I, 2 | Yes | | 2.1; **7.2**; 8.8; 74 | 12.3 | |
| I, 3 | Yes | | 2.5; 6.2; 8.3; 80 | 9.8 | |
| M, 1 | Yes | Either of two holders | 6.8 (6.0 to 7.8) | 8.1 | 7.1 |
| N, 1 | Yes | A crowded owner | 5.0 (3.6 to 6.7) | 6.9 | 4.6 |
| N, 2 | Yes | | 3.7 (2.6 to 5.3) | 6.5 | 5.9 |
| N with `--depots --shared 80` | Yes | | 4.6 (3.3 to 6.3) | 6.3 | |
| O, 1 | Yes | Either of two unlisted holders in a day | 3.3 (2.5 to 4.4) | 3.0 | 2.6 |
| P, 1 | Yes | A follower, by its signpost | 8.9 (7.1 to 11.0) | | 10.4 |

Study R ran with tolls on the 21 meshes of seeds 1001 to 1021, and made 60,248 guesses, of which blind ones would get 0.105%. The best analysis of routing got 0.109%, give or take 0.043 by the variance between meshes, against 0.100 in 0.5.
The best of flows got 0.23%, give or take 0.04, against 0.39. A twenty-second mesh was stopped for lack of time.

## What may have got worse

**With tolls, C and I name about one point more owners.** C's three seeds average 8.0%, which is its limit, against 6.9 to 7.7 in four runs without tolls. I averages 7.1% against 6.1, and from flows 2.5 against 2.0.
Each single pair is within its intervals, and we ran seeds 2 and 3 only after seeing the first. All share one graph, on which [few coalitions have misled us before](tolls.md#leaks), and C had given 6.3% with `--age settled`.
So a rise is neither shown nor ruled out, and the threat model says that it may be there. Twenty coalitions would settle it, for about four processor hours of C and three of I on each side.
Tolls stay, since without them [pages fail on shared uplinks](full-size-0.7.md). They also lower what observers learn of a friend's reading.

## What failed

A with tolls had not finished setting them after 49 minutes, and was stopped. B was not run among 9,000 routers, and the analysis of polls by a mirror was not repeated.
