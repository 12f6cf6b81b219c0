# Naming a busy owner

**Problem.** 0.2 spread a busy owner's replies over up to four guards, and a model said that few routers could have drawn the same four. The packet-level study had found nothing:
it matched only small probes, and only on branches that a guard had started, while the spread replies went on branches that the owner started.

The analysis `traffic-guards` was written against b888efe before anything was changed. Observers crowd a site with downloads that they know by their exact sizes. They find each guard from the leg, or from where its replies
first meet an observer, and name the router that was likeliest to draw them all. Our first form matched sizes to within 160 bytes, drowned in false legs, and named 1.6% among 1,000 routers. Learning the exact overheads took that to 21%.

These are runs J of [the manual](figures/leaks.md#runs), at 9,000 routers. The run of b888efe had 150 owners.

| Design | Busy owners named | Pages: median, 99% (ms) | 1 MiB failed, of 10,472 |
| --- | --- | --- | --- |
| b888efe: up to four guards | 15.6% (11.7 to 20.5) | 930, 1,271 | 73 |
| `--all-guards`: three, behind two friends | 17.2% (13.2 to 22.1) | | |
| One guard, as drawn | 5.0% (3.2 to 7.8) | 936, 1,211 | 24 |
| **One guard, the wider of two** (c5c366e) | 5.9% on that seed; 4.2% and 2.8% on two more | 935, 1,213 | 0 |

The speeds are of the run in [calm-pages.md](calm-pages.md), and the last three rows have all changes up to 7115b55. The choice between two guards costs under a point, which is less than the noise. No analysis pairs the two trial legs.
The first form of the analysis assumed one friend, and named under 10.4% with `--all-guards`. It would have halved that setting's price.

## A public site over a day

Release 0.3.0 missed its limit of 8%; [the sequel](second-friends.md) has what we then changed. Each figure is the best analysis in run C, with 1,000 routers.

| Design | Seeds | By fetching | With polling |
| --- | --- | --- | --- |
| b888efe | 1, 2 | 8.3, 8.9 | 13.4, 14.7 |
| One guard and polls (bdb3bd6) | 1 to 4 | 9.4, 8.9, 7.6, 8.0 | 12.7, 14.0, 10.9, 12.8 |
| 7115b55 | 1 to 6 | 8.9, 8.9, 8.9, 7.4, 8.3, 9.1 | 13.2, 14.1, 11.6, 12.6, 14.0, 13.5 |
| The same without the choice between two guards | 1, 2 | 8.6, 8.6 | 13.0, 14.1 |

The cause is failing over. With no failures the same mesh gives 4.4%, and 20% of the observers' friends; with them it gives 34% of those friends, since a second first hop comes into use. A site that did not fail over would break promise 3.
Packing a day into an hour may overstate this, since a short fail-over then meets 24 times as many probes: 0.2 gave 7.1% over a true day with rare self-tests, and 8.6% here. Our runs of a true day did not finish.

We widened the pool of guards from 16 doors to 32 for meshes of this size (ec4e387), for 6 ms at the median. Without failures `traffic-guards` fell from 5.5% to 4.7%. Over a day it gained nothing that we could measure.

## Two sites and one reader

Run L gives 92% by the entry alone and 99.5% with round trips at b888efe, and 93% and 100% now. The model says that only random heralds and heavy padding stop it, at 1.45 s for the median page, so the threat model states it and nothing was built.
