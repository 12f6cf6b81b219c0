# The order of downloads, and a way round crowded friends

This order [has been removed](#why-it-was-removed), and the shortest transfer goes first again.

**Problem.** Among 9,000 real routers on shared uplinks, 0.7.0 failed 23% of the downloads of 5 MiB, and 88% of the bytes arrived in time. A model put the limit for today's legs at 93%.
A download crosses about twenty routers. With the shortest always first, a long one moves only while none of the twenty has a shorter one, so it starves on lines that all have room.

**Decision.** A download is due when 2 Mbit/s would have carried it, and the one that is due first goes first, on its link and among the links of [the one pacer](one-pacer.md). Routers do not tell their friends how crowded they are.

## The options

Each was played on three fresh simulated meshes of 9,000 routers, on top of a prototype of the one pacer. The load lasted 150 s, and the fetches from 30 to 90 s were scored, so that an order by age gains nothing from an empty start or an emptying end.

    wick-lab generate g.json.gz --routers 9000 --seed SEED --duration 150s --churn 0 --off-grade
    wick-lab fold g.json.gz w.json.gz --stand-ins 2700
    wick-lab sim w.json.gz --out out --shared-uplinks --unknown-uplinks --age foreseen --warmup 25s --observe=false --seed SEED

The cells are for the seeds 811, 812 and 813, with one run each. Each row has one change.

| Design | Bytes in time, % | 1 MiB failed, % | 5 MiB failed, % | Median page, ms |
| --- | --- | --- | --- | --- |
| Shortest first | 73.8, 72.9, 77.0 | 20.7, 22.3, 19.0 | 42.5, 40.6, 35.6 | 1,187, 1,182, 1,192 |
| Each size of download yields every other turn | 74.7, 72.9, 78.1 | 27.9, 29.5, 23.9 | 30.1, 30.8, 25.8 | 1,186, 1,182, 1,192 |
| Due first, on each link | 75.3, 73.5, 78.4 | 22.6, 24.9, 20.7 | 35.7, 35.4, 29.3 | 1,186, 1,183, 1,193 |
| **Due first, also among links** | **76.2, 74.3, 79.0** | 21.7, 24.0, 20.5 | 34.6, 34.5, 28.1 | 1,187, 1,183, 1,193 |
| Flows between doors avoid crowded friends | 74.3, 73.4, 77.5 | 20.9, 22.0, 19.2 | 41.0, 39.5, 33.9 | 1,192, 1,188, 1,198 |
| The same, with one step to a friend who is further away | 74.1, 73.3, 77.5 | 21.4, 22.3, 19.2 | 40.7, 39.4, 33.7 | 1,197, 1,194, 1,204 |

**Avoiding crowded friends lost.** It gained half a point, made the median page 5 to 12 ms slower, and needs a new frame. Commit 6d88e8bb has it, and the next removes it.
Counting a leg's bytes too might gain more, but would tell a router's friends when a visitor fills a site's leg, so we did not try it.

**We had guessed that these meshes were like Lanternwick's, and they were not.** In them 6 to 11% of the pages failed, with any order. The generator gives half of all blocks to the holder of a busier one, so one router was asked for 125 Mbit/s or more.
Lanternwick's own workloads have their busiest sites on different routers, and ask at most 60 of one. `generate --apart 300` now does that.

## The form that was built

These meshes have churn and `--apart 300`, and the load lasts 110 s. All fetches from 10 to 50 s were scored, even those whose site was dead. The two builds differ only in this change.

| Seed | Bytes in time, % | 1 MiB failed, % | 5 MiB failed, % | Pages: median; 90%; 99%, ms |
| --- | --- | --- | --- | --- |
| 821 | 88.0, now 91.1 | 7.1, now 7.4 | 22.9, now 13.7 | 1,179; 1,360; never. Now 1,180; 1,361; never |
| 822 | 84.8, now 88.3 | 7.9, now 8.6 | 29.9, now 19.7 | 1,198; 1,382; never. Now 1,200; 1,385; never |
| 823 | 86.1, now 89.5 | 7.0, now 7.0 | 29.0, now 19.6 | 1,182; 1,343; 1,894. Now 1,183; 1,346; 1,915 |
| 824 | 86.5, now 89.8 | 6.3, now 6.3 | 29.1, now 19.8 | 1,174; 1,326; 1,621. Now 1,175; 1,329; 1,630 |

**Cost.** Up to 0.7 points more of the downloads of 1 MiB fail, and on one mesh the slowest tenth of them took 37 s in place of 26. "The shortest goes first" now holds only up to 640 KiB. No frame or path changes.

A transfer of over 20 MiB has no known end, and so is never due. Ranking it last among links would have cut its share of an uplink from a half to a thirty-second. So links with downloads take turns, as before, while a router carries such a transfer.

**We overlooked copies.** The lab's downloads each have a flow of their own, but a second router's copy is one flow of many pieces, and so [was always due](bugs/copy-is-always-due.md). A test of whole routers showed it.
A flow whose announced size has grown now keeps its link in the order of sizes. It does so [until it rests](bugs/used-connection-stays-a-run.md), so a connection that is used again at once for a larger file does too. We have not measured how often that switches the new order off.

## Why it was removed

An independent test on real routers found that it [broke the promise that short transfers go first](bugs/short-download-waits-for-long-ones.md). Behind 2 Mbit/s, beside four downloads of 9 MB, a file of 1 MB took 28 to 36 s, against 5 s with 0.7.0.
We had known that it waits, and had not measured for how long. A line that is slower than the one by which downloads fall due makes every long one overdue, whether or not anything has passed it.
Our workloads have no download over 5 MiB, and score only whether one ends within a minute, so they could not show this.

| Option | What we know | |
| --- | --- | --- |
| Keep it | 3 points more bytes in time. It had needed three rules for switching itself off, and had caused three bugs | |
| Among overdue downloads, the shortest goes first | A file of 1 MB would wait 2.6 s more at most, so the promise would still be broken. Two simulations of 9,000 routers hit their time limit before they had a result | Built in "flow: send the shortest first among overdue downloads", and removed in the next commit |
| Remove it | The promise holds as in 0.7.0, and 90 lines go. [Long downloads starve again](bugs/downloads-fail-on-home-uplinks.md), as in the first figure of each cell above | Chosen |

## Did 0.7.0 fail more downloads than 0.6.0?

No. In one series of runs, 0.7.0 had failed about 50 downloads of 1 MiB each time, and 0.6.0 only once in three. So both played `wick-lab bench --routers 600 --settle 25s --seed SEED` in turn, on 32 cores that ran nothing else.

| Seed | 1 MiB failed: 0.6.0; 0.7.0 | Of | Whose they were |
| --- | --- | --- | --- |
| 1 | 0; 0 | 451 | |
| 82101 | 28; 37 | 455 | In 0.6.0, mostly the busiest router's, behind links of 10 Mbit/s. In 0.7.0, that router's and one other's, behind 4 Mbit/s |
| 82102 | 0; 0 | 434 | |
| 82103 | 118; 114 | 458 | Mostly the busiest router's, behind one link of 10 Mbit/s |

[Three earlier seeds](one-machine-0.7.md#beside-060-and-the-first-working-version) gave 41, 50 and 40 for 0.6.0, and 38, 0 and 28 for 0.7.0. So the count depends on the leg that the busiest router draws, and one seed draws much the same legs each time. We did not have that series' seed to play again.
