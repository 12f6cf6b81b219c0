# Racing heralds, and answering straight to the entry

**Problem.** An entry adds a leg and its padding to every fetch, and the slowest 1% had to fall from 1.60 s to 1.35.

**Where the time goes.** In a simulated mesh of 560 routers, the median hello takes 75 ms to its entry, 61 to a herald and 102 to the guard. The other 575 ms
until the reader has the reply are the first leg both ways, the way back, and two paddings of about 110 ms. The page's remaining bytes take about 60 ms more.
So delay is the limit, and bandwidth and cycles are not.

**Method.** `wick-lab sim --ideal --blocks 3000 --sizes 51200` on the first 40 s of `lanternwick-steady`'s churn: 9,000 routers and 3,796 pages, one seed.
Each row changes one thing. **These runs had too little padding** (see the end), so compare rows and do not quote them.

| Replies go back by the heralds (55dac13, or `--by-herald`) | Median, ms | 99% | Packets, millions |
| --- | --- | --- | --- |
| 8 heralds, race 2 | 944 | 1,358 | 11.8 |
| Race 1 | 969 | 1,441 | 8.6 |
| Race 4 | 928 | 1,338 | 17.7 |
| 4 heralds | 980 | 1,395 | 12.2 |
| The entry may use the link that its guest came by | 921 | 1,309 | 11.8 |
| No padding | 874 | 1,249 | |
| No entry | 776 | 1,130 | 10.2 |

| Pools of 3% (e91c332) | Median | 99% | Packets |
| --- | --- | --- | --- |
| By the heralds | 938 | 1,329 | 11.9 |
| **Straight to the entry** | **832** | **1,170** | 10.4 |
| Straight, race 3 | 827 | 1,164 | 10.7 |
| Straight, race 4 | 821 | 1,153 | 11.0 |
| Straight, with no copy by a herald | 829 | 1,182 | 7.9 |
| Straight, backtracking allowed | 821 | 1,159 | 10.3 |
| Straight, doors only on wide lines | 817 | 1,146 | |
| Straight, metrics sent when 1 better, not 4 | 833 | 1,161 | |
| Straight, a link's rate counts half as much | 825 | 1,138 | |

**Chosen.** Straight replies gain 106 ms at the median and 159 at 99%, which is about two thirds of what the entry costs. On the twelve hottest blocks they also
cut packets by a quarter, and the median of 1 MiB from 2.24 s to 1.85. The leak studies found no limit broken (fetching 4.5% against 4.4%, sites 6.1% against 6.0%, at 1,000 routers).
The cost is that a lone site learns each reader's entry, which about ten routers share. The entry's door travels inside the hello, so heralds do not learn it.
`Policy.ByHerald` keeps the other way, and every other retry uses it.

Wider races gain under 20 ms, and three heralds at once name the block to whoever sees them. The copy by a herald costs a quarter of the pages' packets, and took the slowest 0.1% from
2.6 s to 2.2, which rests on four pages. It stays because it is what gets a page past a router that drops the straight flow. Counting a link's rate for half as much put the
model's best guess at a reader over its limit, so it was not taken.

## The wrong guess

The first run of 9,000 real routers gave 1,013 and 1,381 ms, 200 more than the simulator. We blamed the tunnels, since the simulator with real tunnels showed the same gap.
A trace of each stage showed equal hops and unequal padding: 40 ms on ideal links and 124 with tunnels. A door worked out its radius when its first guest came, while routes were
still settling, and the guest kept it for good. So ideal runs leaked and real ones were slow. Doors now announce changes (24115dc), and both give 890 and 1,150 ms on 560 routers.

## Beside 0.1.2, on a small mesh

`wick-lab bench --seed 31` (300 real routers, 1,398 pages) on a quiet machine of 32 cores, alternately, three runs each:

| | 0.1.2 (70a1e4c) | 7cafba6 |
| --- | --- | --- |
| Median, ms | 634, 696, 653 | 664, 671, 684 |
| Slowest 1% | 1,343, 1,150, 2,097 | 1,462, 1,024, 1,497 |
| Slowest 0.1% | 3,249, 2,891, 4,389 | 1,860, 2,058, 2,502 |
| Downloads that failed, of 259 | 4, 23, 4 | 2, 1, 0 |
| Routers' cores | 3.16, 3.08, 3.17 | 3.24, 3.23, 3.05 |

So the straight reply about pays for the entry, and no more. The slowest 1% is within the old range. With `--seed 32`, 8c8e494 gave 1,653, 1,541 and 1,227 ms.
The first baseline (5b4c9a6) has no `bench` command, so that comparison gave no figure.
