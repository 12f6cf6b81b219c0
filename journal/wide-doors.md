# Legs that go round narrow routers

**Gone.** It named more owners and readers, so routers route and draw as in 0.7.0. The commit "route: lead routes to half of the doors round narrow routers, and draw guards among those" has it.
The next has the models, and the one after that removes both.

**Problem.** A site has one leg, which is as wide as its narrowest router and is drawn by lot. Only 58% of routers with 100 Mbit/s or more have a *wide* leg, on which no router has under 20.
When one of the busiest sites draws another, its pages decide the mesh's slowest 1%. Among 9,000 real routers of 0.7.0, three sites had 596 of the 645 pages that failed in a split.

The plan was a second metric that only legs follow, in which a narrow router costs 24 more, with 80 ms more padding to pay for it.
It was to become the default only if the leak studies A, C, I, J and R were level or better, routing sent at most 1.3 times as much, and it worked beside 0.7.0.

Figures marked M are from models with cheapest paths and the best possible guess, on `lanternwick-steady` with tolls. One router in twenty observes. *Liars* claim wide lines and take no toll.

## What was built

A second metric needs its own tokens, repairs and Opens. But a flow's route depends only on its door, and answers never head for a guard except on a leg. So each door can keep **one** metric.
Doors with odd addresses were *wide*: a narrow router added 24 to their routes. Guards were drawn among the nearest 16 of those, and entries among the nearest 16 of the others. Wide doors padded owners' legs by a third more.
That needed no new message and no second table, and the usual rule of feasibility kept it free of loops, also beside routers that add nothing. The choice between two guards went.

| Design (M, one set of observers) | Wide legs | Owners named: by visiting; with the leg's width; by liars |
| --- | --- | --- |
| 0.7.0 | 58% | 5.9; 8.4; 8.7% |
| 80 ms more padding alone | 58% | 5.5; 7.9; 8.2% |
| That, without the choice of two guards | 46% | 5.0; 7.0; 7.6% |
| That, and a full second metric | 85% | 5.1; 8.1; 8.9% |
| **That, with wide doors in its place** | 85% | 5.1; 8.0; 8.8% |

Tolls had to count the routes to both kinds of door. With the other kind alone, 83% of the bytes arrived and 36% of 5 MiB failed. With both it was 88 and 25%, against 87 and 25% for 0.7.0's routes (M, two draws, pages first).

## The studies

Both sides had `--age foreseen` and [the manual's flags](../docs/lab.md#leak-studies), and ideal links. Each seed of C, I and R also generated its mesh. The analyses knew both metrics.
A figure is the mean percentage of the best analysis of its kind. In brackets is twice the standard error of the difference between paired runs.

| Study | Runs | Observers name | Before | Wide doors |
| --- | --- | --- | --- | --- |
| A | 1 | An owner: by visiting; with the leg's width; from flows | 4.4; 6.2; 0.18 | 4.0; 6.0; 0.18 |
| | | A reader | 3.7 | 3.1 |
| J | 2 | A crowded owner; with the width | 3.4; 5.3 | 3.8; 4.5 |
| R | 21 | An owner: from routing; from flows | 0.15; 0.34 | 0.11; 0.24 |
| C | 10 | An owner in a day, by visiting | 7.2 | **8.7** (0.8) |
| | | With the width; also noting when it is down | 9.5; 12.6 | **12.4** (0.7); 12.5 |
| I | 16 | An owner: by visiting; from flows | 7.7; 3.0 | **9.6** (0.6); **4.7** (0.4) |
| | | A reader | 7.8 | **10.2** (0.7) |

**Why I rose.** Its added doors hang on links of 1 Gbit/s, so every observer counts as wide. On three of its meshes, wide legs rose from 66 to 92%, and routers whose first hop observes from 7.0 to 9.1%.
That is no flaw of this form. Today 78% of well-connected routers' first hops are wide (M). **A rule that shuns the other 22% gives observers on wide lines up to 1.28 times as many first hops,** and a first hop names its friend whatever the padding.
Among 1,000 routers the model gives liars 12.2% with either form of the metric, against 10.7% today. We did not trace C.

**Readers lose as well.** An entry must lie behind the guard's first hop, which may lead to few doors of the entry's kind. By the model, a site then names 8.9% of its readers, against 5.9% (twenty sets of observers).
A full second metric for guards alone has the same mismatch. The plan's model scored only owners, and study A's analysis did not find it.

## Speed

**It did not end the lottery either.** Each row is a fresh mesh, and both builds had the one pacer. The fetches are those of seconds 10 to 50, also the 0.2% whose holder or reader was dead.

    wick-lab generate MESH --routers 9000 --seed SEED --duration 110s --apart 300 --off-grade    # then fold --stand-ins 2700
    wick-lab sim MESH --shared-uplinks --unknown-uplinks --age foreseen --warmup 25s --observe=false --seed SEED

A cell has the pages that failed; their median and slowest 1% in seconds; and the share of the bytes that came in time.

| Seed | Before | Wide doors |
| --- | --- | --- |
| 821 | 700; 1.18; never; 91.1% | 48; 1.26; 1.6; 89.8% |
| 822 | 467; 1.20; never; 88.3% | 220; 1.29; 29.7; 86.3% |
| 823 | 54; 1.18; 1.9; 89.5% | 99; 1.27; 2.9; 88.1% |
| 824 | 58; 1.18; 1.6; 89.8% | 61; 1.27; 14.4; 89.0% |
| 825 | 25; 1.18; 14.9; 88.8% | 64; 1.27; 4.3; 85.8% |
| 826 | 356; 1.19; never; 90.4% | Stopped at 95 s: at least 363; 1.27; never |
| 827 | 139; 1.19; 14.8; 87.8% | 98; 1.28; 16.3; 86.9% |
| 828 | 200; 1.19; 30.8; 90.0% | 12; 1.28; 4.0; 88.4% |
| 829 | 53; 1.18; 1.7; 91.4% | Stopped at 95 s: at least 26; 1.26; 1.7 |
| 830 | 79; 1.17; 6.5; 89.4% | Stopped early, on a slow machine |

The slowest 1% took over 2 s on seven meshes of ten before, and on seven of nine with wide doors. On the seven that both finished, 602 pages failed against 1,643.
The slow pages were those of the three busiest sites, and we did not trace where they still waited. The model had promised two bad draws of eighteen. Routing's bytes were not compared.

## Other ways (M)

Each has 80 ms more padding and one set of observers, unless it says otherwise. The first row of the first table is the one to beat.

| Way | Wide legs | Why not |
| --- | --- | --- |
| Legs prefer wide ways among the friends that are feasible anyway, by a spare bit in each update | 50% | Going round a router nearly always begins uphill |
| That bit also ranks the doors that are drawn | 76 to 87% | No token proves the bit, so liars name 10.8 to 12.4% |
| The bit counts only behind a first hop that is drawn as today | 63 to 68% | It gains little, although it is level. Owners: 5.3 to 5.7%, and 8.1 to 8.6% by liars |
| Today's first hop, and all doors behind it are tried | 69% | 6.9% of owners, and 9.9% by liars |
| Today's first hop and two guards, and a second metric from the next hop on | 67% | 6.1%, and 9.0% by liars. It needs the full second metric, and Opens that no forwarder would send |
| The same, and a narrow router costs 96 | 75% | 8.0%, and 11.6% by liars |
| Wide doors, drawn in pairs of a guard and an entry behind one friend | 72 to 77% | Readers: 6.7%, and still 6.2% if entries pad more too, which makes 160 ms in all. It shuns narrow first hops too |
| One wide metric for all doors, with tolls set for it, and 40 ms | 62 to 74% | Only 78 to 83% of the bytes arrive |
| That with 60 ms, and answers between doors take narrow friends as short cuts | 85 to 87% | Only 70 to 75% of the bytes arrive |

Two were argued and not modelled. With a first hop of its own for entries, readers are as today, but a second friend can name the router.
A second address for each door gives both legs the wide metric, but 0.7.0 would take one router for two doors, also among arbiters.

**Wrong guesses.** We took the first run of I for bad luck, since the model with added doors had fewer owners named. It had left the observers' lines as they were.
We also expected members to gain by the upgrade alone. With the guards that they had drawn before, 56% of legs were wide (M).

## What stands in the way

**No default can make over 78% of legs wide without favouring observers on wide lines,** and the best one that we found at today's secrecy reaches about 68%.
A leg's width can be raised only by its owner's choice, with [`--wide-leg`](wide-leg.md), or made to matter less, with [a depot](depot.md).
