# The leak studies of 0.6

**Problem.** The fixes of 0.6 changed sessions, owners, readers and the directory. Any of them could have made [the figures of 0.5](leaks-0.5.md) worse.

## Every run

Each study but R had seed 1. All ran among 1,000 routers, with [the manual's flags](../docs/lab.md#leak-studies), on one core. 0.6 is 7c4f6dd5. A figure is the percentage named by the best analysis of its kind, with its 95% interval.
H, both forms of I, M, P and R were also run on 0.5.0 (ad57a016), and gave its published figures. For C, D, N and O that column only quotes those.
I and N were repeated on 6904dc69, after a change to doors, and gave the same figures as 7c4f6dd5.

| Study | Observers name | 0.5.0 | 0.6 |
| --- | --- | --- | --- |
| C | An owner in a day, by fetching | 7.2 | 7.4 (6.1 to 8.9) |
| | By polling; by both | 4.7; 11.9 | 3.9; 11.7 (10.0 to 13.5) |
| D | An unlisted one: by traffic; from flows; by uptime | 0; 0.7; 1.1 | 0; 0.6; 1.1 (0.7 to 1.8) |
| H | An owner, by watching real readers | 0.23 | 0.25 (0.13 to 0.49) |
| | What a friend reads: by sizes; pooled | 8.9; 26.0 | 8.9; 26.5 (23.4 to 29.8) |
| I | An owner: from routing; from flows; by fetching | 0.08; 0.08; 4.3 | 0.06; 0.08; 4.3 (3.7 to 5.1) |
| | A reader; what a friend reads, pooled | 5.1; 21 | 5.5 (4.3 to 6.9); 22 |
| I with `--mint 4` | An owner: from flows; by fetching | 1.7; 6.0 | 1.7; 6.0 (4.5 to 8.1) |
| | A reader; what a friend reads, pooled | 8.2; 84 | 8.2 (5.5 to 11.9); 84 |
| M | Either of two holders, by fetching | 6.9 | 7.1 (6.2 to 8.1) |
| N | A crowded owner | 5.0 | 4.6 (3.3 to 6.3) |
| O | Either of two unlisted holders in a day | 3.4 | 2.6 (1.9 to 3.5) |
| P | A follower, by its signpost | 10.4 | 10.4 (8.3 to 13.0) |
| R, seeds 1001 to 1003 | An owner, from routing | 0.24; 0.21; 0.10 | 0.17; 0.14; 0.07 |
| | From flows | 0.52; 0.41; 0.31 | 0.42; 0.38; 0.17 |

**No figure has risen beyond its interval.** One seed cannot show a change of under about a point near 5%.
A, B and J need 9,000 routers, and were not repeated for lack of processor time. Nor were R's other 27 meshes, so its bound is still that of 0.5.

One fix has added a leak that none of these scores: [a mirror tells when a first router is off](bugs/readers-see-a-holder-go-off.md).
