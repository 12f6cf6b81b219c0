# Why a split cost twice the updates

## The problem

With 9,000 real routers, `lanternwick-split` took 526 million updates, where 0.2 had taken 253. A claim was saved after 18.8 s, and not 3.4. The routing code had hardly changed.

| Episode | 0.2 | 0.3.0 |
| --- | --- | --- |
| 450 routers flap | 72 million | 67 million |
| The split | 86 million | 364 million, at about 15 million a second for 15 s and fading over 15 more |
| The heal | 95 million | 94 million |
| Directory, in all | 4.2 GB | 4.1 GB |

The directory had not grown, so we left it. The slowest claims all began 10 to 23 s after the split, and were saved as that storm ended. A new record enters at a random door, and we infer that they were sent to doors whose dead routes were still about.

The simulator with ideal links had no such storm, so we looked at the tunnels. Since 0.3, [a link that has stalled](stalls.md) stays up through 5 s of silence. A router that flaps for 4 s earns that for its links.
Of the 398 links across the split, 46 belonged to flapping routers. The others went down after 0.9 s, and the mesh repaired onto those that stayed. When these went too, every route was lost a second time, by long ways round, and the mesh hunted through dead routes.

## Options

The simulator played 1,500 routers with real tunnels and pages only, for 60 s. They flap as the large workload's do, and the split comes at 35 s. The last two rows are from a later commit than the others, and give two seeds.

    wick-lab generate w.json.gz --split --routers 1500 --load 0.5 --blocks-each 1 --duration 150s --deadline 20s --observers 0

| Rule | Updates after the split, millions | Pages' slowest 1%, s | Slowest claim, s |
| --- | --- | --- | --- |
| 0.3.0's | 4.06 | 4.95 | 7.4 |
| No patience with stalls, as in 0.2 | 1.41 | 2.78 | 1.7 |
| The tunnel stays up, but routes leave it after 0.9 s | 1.81 | 4.11 | 3.8 |
| The same, even if all the router's links are silent | 2.40 | 4.06 | 2.1 |
| Routes leave it, again | 2.29; 1.65 | 4.84; 3.45 | 4.7; 1.6 |
| **And the flows that were routed into it are closed** | 2.36; 1.87 | 3.91; 2.70 | 4.1; 2.5 |

No patience is best for the mesh, but takes a member on a stalling line off it. The chosen rule keeps what that member needs. Its own router hears nobody, so it changes nothing.
Its friends keep the flows that came from it, which include its legs. They close only those that were on their way through it or to it, whose openers may have another way.

None of this depends on load, or on whether a router began a flow or passed it on.

With 600 real routers on 8 saturated cores (`--load 0.4`, the first 90 s), 19eb52d took 2.3 million updates after the split, where 0.3.0 took 3.3. Its slowest claim took 3.1 s against 10.1, and pages' slowest 1% 6.1 s against 7.9.
That is one run of each, and the later commit has other changes too.

**The price.** A door on a stalling line loses its routes and its guests' legs in each stall, as it did in 0.2. So do routers that reach the mesh only through one.
With flaps of 4 s alone, patience had hidden nearly half of the flapping's updates, and those are back.

**Not shown.** None of this was run at full size. In the large run, retries for sites on the other side rose to 12,500 a second, and routers went from 200 cores to 345. That load is [the readers'](only-the-reader-retries.md), and is not touched here.

**A wrong guess.** We first blamed late machines, which [had made dead routes circle before](dead-routes.md). But 0.2 had more of them saturated.
