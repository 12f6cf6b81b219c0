# Admission: one window at each end of a leg

**Problem.** Four faults had one cause. Each flow has its own credit, so nothing bounded what a leg's branches put on its links together, and the holder judged its leg by readers' acks.

- A flood of hellos delayed the owner's probes, and moved a site to a second guard in four simulated runs of four (1,500 routers, links of 2 Mbit/s, 400 fetches a second). That shows the owner to one more door.
- Answers under 5 KiB share the hellos' class, in which flows take turns. At twice the leg's rate all were begun and few finished.
- [Slow readers](bugs/slow-readers-hold-up-others.md) looked like a full line.
- [A backlog](bugs/big-owner-returns-to-a-backlog.md) was on the links before fresh pages came, since the pool let in 2 MiB and 20 visitors a second whatever the leg carried.

## Options

| Option | Verdict |
| --- | --- |
| A page that has waited 2 s announces a larger size | In simulation it took the slowest 1% of busy sites in a split from 9.4 to 4.7 s. Not kept: a reader would choose a Size frame on the owner's leg |
| Links serve the newest first after 1 s | It took that figure from 7.9 to 18.2 s, on one seed |
| A guard refuses hellos while 64 are overdue | In one trial, failures fell from 67% to 21%. By arithmetic, a tenfold flood puts 6 s of hellos on the leg before the first is overdue |
| A page that later ones have overtaken stops counting | Among many slow readers, the later one is slow too. Not built |
| **The guard reports what has crossed the leg, and each end keeps to a window** | No reader has a say in it. The queue stands at the holder, where its order shows on no link |

`sched.Window` serves both ends. The pool lost its estimate of the line, its fading pages, its floor of 20 a second and its second order.

## Results

One site in the simulated `medium` mesh is asked for 30 s, with a deadline of 10 s. The figure is the share of the line's nominal rate that was finished answers, with their filler. Each is one run, of the first version.

| Line, Mbit/s | Answer | Overload | 0.4.0 | Windows | Mean wait of those served, s |
| --- | --- | --- | --- | --- | --- |
| 2 up | 3,800 bytes | 1.8 | 26% | 76% | 5.4; 6.1 |
| 2 up | 3,800 bytes | 9 | 4% | 76% | 5.7; 4.1 |
| 2 each way, two seeds | 3,800 bytes | 9 | 5%, 6% | 70%, 71% | 5.7; 4.4 |
| 10 each way | 15,000 bytes | 8 | Not finished | 84% | 2.4 |
| 2 each way | 50 KiB | 9 | 29% | 87% | 4.7; 3.0 |
| 10 each way | 50 KiB | 1.9 | 77% | 91% | 5.0; 1.8 |
| 10 each way | 50 KiB | 9 | 80% | 85% | 5.7; 2.2 |
| 10 up | 180,000 bytes | 9 | 66% | 80% | 5.3; 3.5 |
| 10 up | 1 MiB | 10 | 83% | 80% | 2.8; 2.7 |

The guard moved in none of these, before or after. The mesh of 1,500 in which it had moved was not played again.

## The backlog

Four sites on 10 Mbit/s are each asked for 14 pages a second, which with filler is about 85% of a leg, across a split of 45 s among 600 simulated routers. Each cell is one run, with two round trips a page.

| Rule | Slowest 1% on two meshes, s | Backlog that missed its minute |
| --- | --- | --- |
| Late after 3 s in all, and the oldest's turn miscounted as below | 36.3 | 35% |
| Late after 3 s | 10.6 | 43% |
| Late after 5 s | 13.3, 16.8 | 43%, 42% |
| **Late on arrival after 2 s, or after 5 s in all; the backlog may take a quarter of the memory for waiting answers** | **3.4, 4.7** | 49%, 49% |

With 600 real routers and one round trip a page, the slowest 1% took 4.3 and 7.0 s on the first mesh and 13.9 s on the second, against 27.4 s on the first for 0.4.0, and none failed. The aim was 5 s.
That build also had a first version of shelves, which may have wasted some of the leg on these unique bodies.

With one threshold, the slow pages were those asked in the 5 s after the heal, and they waited in the accept queue. We found two causes by reading, and mended both at once.
Pages from just before the heal counted as fresh and then aged, which looked like an overload and turned the order round. And old answers held the memory that fresh requests needed.

## What was wrong at first

- **The oldest answer's turn was counted in reports,** and a report frees only a few KiB. So every third page was an old one, and an owner that returned finished 53 of 120 new pages. Counting finished turns gave 79.
- **The first window is a guess.** On 1 Mbit/s it held 8 s of backlog, and 15 of 60 new pages took over 30 s. A backlog may now fill only a window that has been measured, and none is late. We did not start small and grow, since a page of pictures would pay a round trip or two.
- **A window was measured only when full.** On 256 kbit/s that came after half a minute's worth of bytes. It now also shrinks when less than half of what is on its way arrives in a round trip.
- **The window used the leg's least round trip.** When every link grew a second longer, it fell to its floor and pages took minutes. The request for reports now times the leg.
- **The guard turned the owner's own test away.** A test was excused only if 64 visits came meanwhile, and on a line that had just become slow, fewer did. The guard moved in 7 of 24 such cases, against 1 before. It now says when it is full.
- **A long, lossy line kept the window at its floor.** Behind 1.2 s and 5% loss, the slowest page of a backlog took 92 to 161 s on eight seeds, against 16 to 26 s with no window. Each loss stalls a small window for seconds.
  A floor of 16 KiB for each 100 ms gave 34 to 49 s, and remembering slow round trips little more. With a steeper floor at the holder alone, real routers still had 2 of 360 pages late. Both floors now grow steeply beyond 400 ms, so a line that is both long and narrow is hardly paced.
  Real routers then had 2 late on an overloaded machine, and none on a quiet one after the next change.
- **A window could only shrink under light load.** With 9,000 real routers, 656 of the slowest 1,634 pages lost about a leg's round trip at sites that were far from full, and we suppose that this was why. One late page, or a pause between reports, was enough to shrink it.
  It now doubles whenever it has been full and then runs dry. In `sched`'s model of such a site, 17 of 845 pages waited, and now none does. Round trips under 250 ms count as that, since shorter ones left the leg idle between reports.
- **We blamed the floors** when small answers got only 38 to 40% of 256 kbit/s, and lowered them for nothing. The owner was also a door and a thoroughfare in that mesh of twelve. With no door and a longer delay it finished 77%, so we take it that the rest was the crowd's own retries passing through.

## Costs

- **Observers who crowd a site name its owner more often than they did, but on average less often than if they leave it calm.** One run of leak study N gave 3.1% with the windows turned off, and 4.6% with them. Six seeds of a later build show that this is no noise:

  | Named by the best analysis, % | Seed 1 | 2 | 3 | 4 | 5 | 6 | Mean |
  | --- | --- | --- | --- | --- | --- | --- | --- |
  | Crowded, windows off | 3.5 | 4.0 | 3.0 | 3.8 | 2.9 | 3.4 | 3.4 |
  | Crowded, windows on | 4.8 | **6.1** | 4.3 | 5.3 | 5.5 | 4.6 | 5.1 |
  | The same probes and no crowd, windows on or off | 5.1 | **7.9** | 5.0 | 5.8 | 5.3 | 4.9 | 5.7 |

  So a collapsed leg used to drown the observers' own fetches, and they always did better not to crowd it. We mended nothing, since only the collapse would bring the lower figure back. The limit is 6%, which seed 2 exceeds even when calm.
  With seed 1, study J gave 4.8% without windows and 5.3% with them, and study C 7.4% both ways.
- Beyond a tenfold overload, retries still wear a site down. Among 300 real routers at 17 times, three runs finished 574, 472 and 764 pages in 50 s, and two of them were down to 1 Mbit/s at the end.
- A real holder took 1.5 ms of processor time for each connection, in one run of 24 routers at 300 small answers a second. That includes what it passed on for others, for which the next busiest router took 0.5 ms.
- Replies and acks cost a leg about 300 bytes a visitor, which at a tenfold overload of small answers is most of it. So the holder turns visitors away with four bytes.
- A test that meets a crowd has no verdict. A hostile guard can therefore avoid one by saying that its leg is full and making up a hello every 2 s, as it can by [passing only pings](bugs/hostile-guards-keep-a-site-down.md).
- A queue beyond the guard is left to the links, as it is when many owners share one.
