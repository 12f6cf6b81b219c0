# Observers who leave their links out of their metrics

**Problem.** The studies had observers who route honestly. But a token only stops a router from advertising less than it was told, so an observer may add 1 in place of its link's cost and its toll.
We call that *undercutting*. A model said that it names 12 to 14% of owners, where the threat model gave 4 to 6.

## The study

`wick-lab leaks --undercut` gives every link of an observer the cost 1, and tells the analyses so. It has one coalition, since several would all undercut at once.
These runs have [study U's flags](../docs/lab.md#leak-studies), with and without `--undercut`, and tolls. Each seed generated its mesh, but for the last row. A cell has the percentage of owners named by visiting, and that of readers named by a site.

| Mesh | Links | Honest observers | Undercutting |
| --- | --- | --- | --- |
| 1,000 routers, seed 1 | Ideal | 4.2; 6.2 | 10.1; 10.4 |
| Seed 2 | | 4.3; 3.9 | 9.1; 9.5 |
| Seed 3 | | 3.9; 6.3 | 9.7; 12.9 |
| Seed 4 | | 4.3; 4.3 | 10.0; 10.7 |
| Seed 5 | | 4.3; 4.2 | 8.6; 8.0 |
| Seed 1 | Simulated tunnels, with one pacer | 5.6; 4.2 | 9.2; 8.0 |
| Seed 2 | | 3.9; 3.9 | 9.1; 9.8 |
| `lanternwick-steady`, 9,000 routers | | 4.2; 2.5 | 9.4; 7.3 |

**The leak is there.** With ideal links, 9.5% of owners are named against 4.2, and 10.3% of readers against 5.0. With the leg's width it is 12.1% of owners against 5.6.
The last row had `--owners 3000 --length 100s --warmup 25s --lure 800 --probe 8 --tunnels`, and with the width gave 11.9% against 6.1.
Analyses of routing and of flows alone gain nothing that five seeds can show.

## What failed

These are best possible guesses on `lanternwick-steady` without tolls, by `go run ./lab/model WORKLOAD '{}' '{"Undercut":true}'`. The bound was a further field, which put the doors past it at the end of the order.

| Design | Median round trip, ms | Owners named: by honest observers | By undercutting ones |
| --- | --- | --- | --- |
| Today | 816 | 5.5% | 10.7% |
| At most 16 of the 32 near doors lie behind one friend | 820 | 6.6% | 10.6% |
| At most 12 | 823 | 7.2% | 10.7% |
| Padding to 300 ms | 1,033 | 5.3% | 9.8% |
| That, and pools of 64 doors | 1,028 | 5.0% | 9.9% |

A bound gives observers fewer first hops, but makes legs longer than their padding. Padding hides nothing from a first hop.

Charging a link at its other end, or half at each, was argued and not built. An honest router must add something for its neighbours' sake or its own, and a hostile one can always leave that out, which is one hop's cost on average.
A friend cannot check the sum, since it must not learn where a route goes next.

**What a member can do.** With `first_hop_friends`, only friends that the member names can be the first hop of the legs to guards. We did not measure that beside undercutting.
