# Growing to 30,000 routers

**Partly gone:** its day keys, which [slot keys](slot-keys.md) have succeeded.

## The problem

The aim is I2P's size: 30,000 routers, 83,000 blocks and 250,000 records, with 30% of routers asleep twice a day. A study of 0.4.0 found that routing holds there, and that four things do not.
Beacons would cost the median router 200 MB a day. A router with 60% of its records stale sent 262 MB while it caught up. Polls were three quarters of idle flow bytes. And 48% of legs outran their padding.

Each figure is one run, on a machine that other work kept over 90% busy.

## The commands

| Figure | Aim | Result | Trial |
| --- | --- | --- | --- |
| Slowest 1% of pages under churn; pages failed | 1.6 s; none | **5.6 s; 306 of 87,116** | [30,000 real routers](#the-real-run), on saturated machines |
| The same, with a true 2 Gbit/s | The same | **9.2 s; 211 of 44,769** | That run's last minute |
| The same, simulated | The same | **2.0 s**; none of 82,794 | [Folded, with pages only](#in-the-simulator) |
| Promises broken | None | None | Both. Only a sample of the real routers' claims was counted |
| Directory bytes that the median router sends in a day | 40 MB | 22 MB | A, scaled to 83,000 blocks |
| Catching up after 8 hours at 10 Mbit/s: bytes both ways; first page | 20 MB; 20 s | 14 MB; 13 s | B |
| The same for 52 sleepers on their own lines, at the median and at most | | 16 and 20 MB; 9.5 and 15.5 s | The real run |
| Written to the disk meanwhile, on ext4 | 10 times those fetched | 2.7 times | B |
| The first page with an empty disk | 5 minutes | 199 s | B, with that disk |
| Memory of an idle router | 64 MiB | 43 MiB, and 63 at most | B, after [the change to loading](#memory) |
| Memory under load: mean; largest | 128 MiB for the largest | 60; **133 MiB** | The real run, before that change |
| Idle bytes sent each second: median; 99% | 2.5; 20 kB | 2.4; 19 kB | C. The real run was never idle |
| Slowest 1% of pages, from a minute after 30% of routers regain power | | 0.98 s | D |
| Owners named by fetching; readers named by a site | 6% | 5.98%; **6.15%** | E |

    wick-lab generate a.json --routers 200 --churn 0 --load 0 --duration 72h --sleepers 30 --stale-percent 0
    wick-lab upkeep a.json --until 48h --ideal --self-test -1s --keepalive 30m --warmup 20s   # A
    wick-lab run workloads/waking-6.json --out out   # B
    wick-lab generate c.json --routers 3000 --churn 0 --load 0 --duration 59s --deadline 1s
    wick-lab upkeep c.json --warmup 30s   # C
    wick-lab generate d.json --routers 100 --churn 0 --load 0.6 --duration 170s --deadline 30s --blackout 30
    wick-lab run d.json --out out --observe 0   # D
    go run ./lab/model workloads/lanternwick-30000.json.gz '{}'   # E

## What each change gained

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| Sign for lost heralds only when half are away | Beacons a block and day: 200 simulated routers, three days | 2.5 | 0.11 |
| Day keys, which need a beacon each week | The same, over two days | 0.11 | 0.22 |
| Spread later beacons by name | Bytes that the median router sends for one | 1,775, for a record of 329 | 1,163, for one of 813 |
| Do not walk a friend that is catching up | MB in and out, with 3% of 250,000 records stale | 12.7 and 12.3 | 12.4 and 0.6 |
| Push no record while catching up | MB out, with an empty disk at 10 Mbit/s | 61 | 18 |
| Draw guards from 32 doors, not 3.5% | Owners named by fetching; by their guard, in the model | 6.50%; 0.27% | 5.98%; 0.32% |
| The same | Readers named by a site; round trip at 99% | 6.53%; 1,053 ms | 6.15%; 1,008 ms |
| A Bloom filter in bulletins | Idle bytes a second among 3,000 routers: median, 99%, most | 2,961; 29,488; 76,024 | 2,415; 19,359; 47,657 |

The 2.5 is the study's, whose sleepers were killed and not paused. Readers still miss the limit of 6%. Padding to 220 ms would have named 5.5% of owners, for 73 ms more.

**Heralds.** Most doors that are away only sleep. With 60% sleepers the study's rate fell from 4.5 to 0.45, and four heralds in place of eight add 16 ms in the model.
We first renewed one herald in 30 days, which would have kept a hostile one ten times as long. The weekly beacon now replaces one for nothing, so it stays about twice as long. It stays longer where each such beacon finds a lost herald to replace first.

**Names.** Leaving the unchanged claim out of a pushed beacon would have saved a sixth, by arithmetic, and needed a read of the disk before each check. A name to each friend and one pull cost half as much, and needed no new message.
Each hop then takes three trips, so an owner waits three times as long before it posts a later beacon again. Claims are still pushed.

**Walks.** The study's patch left a claim that only the returning router has waiting until that router had caught up, and proposed a timer. But the router's own walk shows it what its friends lack, so it names those claims at once.

**Bulletins.** The plan was to ask for the whole list in one poll of ten. That averages 2.4 bits a tether, and finds a missing one ten times later. A salted filter of 4 bits a tether shows it in six polls of seven, and all polls stay alike.
Listing no tether at all gave 2.3 and 17 kB/s in the study, so little is left to gain. Asking for a slice of the list by a prefix was rejected, since it tells the herald which owners are up.

**Doors by name.** A router that has been caught up now asks its friends to list doors by name, which takes 29 bytes for each in place of 329. That covers waking and long outages. With 1,000 doors and four friends, the bytes both ways fell from 1.90 to 0.62 MB.
Our first version gave 1.29: it ended at the first listing, which a waking router sends before it has any route.
We did not put door records on disk. That is a new file for about 1.5 MB at each restart, beside 200 MB of idle traffic a day. Among 30,000 real routers, all but the directory came to 2.0 of the 14.8 MB that the median sleeper received on its return.

Reading the rules with this size in mind also found [a bug](bugs/empty-neighbours-end-catching-up.md).

## What reaches the disk

The study's catch-up had dirtied 23 GB. We put all six routers of `waking-6` on an ext4 image, and read its loop device's counters.

| | Fetched | Dirtied | Written to the device |
| --- | --- | --- | --- |
| 3% stale, in three runs | 12.4 to 12.7 MB | 863 to 889 MB | 33.6 to 34.0 MB, in 7,400 to 7,500 writes |
| Empty, in two runs | 233 to 234 MB | 217 to 218 MB | 283 to 284 MB, in 9,400 to 9,500 writes |

So the store needed no change. Each record costs one page of 4 KiB. We infer that the kernel charges a whole large folio of its cache for that. What an SD card's controller makes of scattered pages was not measured.
Dropping the file from the cache would lower the count, but a friend could then time which records the router has read.

The stale router's first page took 17.1, 16.2 and 13.9 s; only the last had one round trip. The empty one's took 198 and 199 s. Day keys take no memory, since the index holds only names.

## A blackout

30% of the routers die at 20 s and return at 40 s, a tenth with old disks and a tenth with empty ones. No run lost a claim or ended in disagreement. Cells are pages' median and slowest 1%, in ms.

| Mesh | Round trips | First minute | After it | An empty disk's first page |
| --- | --- | --- | --- | --- |
| 24 real routers, 250,000 records | 2 | 847; 21,878 | 821; 1,035 | 40 s |
| The same | 1 | 471; 24,015 | 459; 790 | 50 s |
| 100 real routers | 1 | 619; 2,907 | 589; 983 | 6 s |
| 300 simulated | 2 | 1,115; 2,494 | 1,126; 1,477 | 4 s |
| The same, with no day keys on old disks | 1 | 641; 2,098 | 635; **1,875** | 4 s |
| The same | 1 | 693; 2,748 | 631; 998 | 5 s |

One page failed, in the second row, while its router's empty disk was filling. A router that returns beside such a friend waits its full 20 s for it, which is the slowest 1% of the first two rows.

The fifth row was a fault of the simulator, whose old disks lost their day keys. It shows a real limit, though: a disk that is older than a block's last beacon lacks its keys. That site's first pages took three round trips, until its next beacon about half a day later.

They now take two. The holder's answer that it has no key carries a visit key, under which the next hello brings the request. That answer has the handshake's forward secrecy, and the key admits nobody.
We played the same blackout with ideal links and only pages, once for each row. None of the 1,098 pages after the first minute failed.

| Old disks | Their median; slowest 1%, in ms |
| --- | --- |
| Lack their day keys, before the change | 599; 1,804 |
| Lack them, after it | 598; **1,305** |
| Have them | 587; 863 |

So such a site is still not back to normal within a minute. For one trip, every reader must have a key that the holder has, and we found no safe way to that:

- A beacon at once would date the restart, for every router to see, and link all of the owner's blocks.
- Seeds that are left with heralds or friends can be kept by them, and a later seizure would open every recorded request.
- Keys that derive from something on the old disk cannot be erased.

## Hostile routers and leaks

These are failed pages of 2,729 and the slowest 1%, with 15 hostile routers of 300 and seed 1, before day keys.

| Misdeed | Before these changes | After |
| --- | --- | --- |
| `drop-herald` | 0; 2.3 s | 0; 2.3 s |
| `drop-guard` | 0; 4.8 s | 0; 4.7 s |
| `black-hole` | 0; 8.6 s, and 31 s at most | 0; 8.4 s, and 56 s at most |
| `drop-sessions`, `forge`, `lie-digests`, `swallow-reply` | Not run | 0; 6.0, 4.6, 1.5 and 1.5 s |

Trials last minutes, so they cannot show heralds that stay for weeks. Run E named no owner from routing, and 1.5% (1.0 to 2.4) from flows, as before.

Runs C and D pack a day into an hour, and the machine was too busy to finish them. We packed it into 12 minutes, with half the probes, which leaves owners almost no time to replace a herald. Figures are percentages of 1,398 guesses, with day keys.

| Owners named | No sleepers | 30% sleep |
| --- | --- | --- |
| Public, by fetching | 7.2 (6.0 to 8.7) | 7.9 (6.6 to 9.5) |
| By polling | 1.4 | **8.0** |
| By both | 9.2 | 12.9 |
| By observers who are told every outage | 2.9 | **20.7** |
| Unlisted, by traffic | 0 | 0 |
| By its uptime, as its guards see it | 0.8 (0.4 to 1.4) | 1.6 (1.0 to 2.4) |
| From routing, where a blind guess gets 0.11 | 0.07 | 0.07 |

We had expected sleepers to hurt by making legs longer, and that is within the noise. What grows is the evidence of uptime. That is one day's, and more days will add to it.

To learn whether wick causes that, we gave release 0.4.0's lab the same sleepers, and split the guesses by whether a site's own router sleeps.
We also scored an ideal network, in which the same polls are answered exactly when a holder is on. Its observers know of the same outages as wick's. Those additions to the lab were not kept.

    wick-lab generate k.json --routers 400   # by 0.4.0
    wick-lab leaks k.json --out out --coalitions 4 --owners 400 --each 1 --largest 1 --warm --length 12m --uptime 12m --downtime 15s --probe 24 --sleepers 30

| Owners named by polling, % | Guesses | 0.4.0 | With day keys | The ideal network |
| --- | --- | --- | --- | --- |
| No sleepers | 1,163 | 1.7 | 1.5 | 2.2 |
| 30% sleep | 1,163 | 7.6 (5.7 to 10.0) | 7.4 (5.5 to 9.8) | 8.0 |
| Of those, sites whose router stays on | 855 | 1.8 | 1.5 | 2.2 |
| Sites whose router sleeps | 308 | 23.7 | 23.7 | 24.0 |

So the leak is not new, and other members' sleep adds nothing to it. It comes from a site being off while observers can see that a router is off, as that router's friends always can.
Nothing in wick hides when a site is down, so the threat model advises a router that stays on.

## Playing it at full size

The workload is `generate --routers 30000 --load 0.3 --notices 166667 --sleepers 30 --stale-percent 3`. It asks for 2 Gbit/s, but only 63% of its fetches have both ends awake.
**Its two busiest owners happen to sleep throughout.** The first would be asked for 68 pages a second, which is four times what a leg of 10 Mbit/s carries. So it is easier than it was meant to be.

### In the simulator

    wick-lab fold workloads/lanternwick-30000.json.gz f.json.gz
    wick-lab sim f.json.gz --out out --hot 1300 --ideal --sizes 51200 --observe=false --warmup 12s

[That run](reports/sim-30000-folded-5678e74.txt) took 41 GiB and 77 minutes on a busy machine, with its heap in huge pages. An earlier one was stopped by mistake. One with all blocks was stopped at 39 GiB, before its routes had spread.

Pages took 1.16 s at the median, 2.02 s at 99% and 8.3 s at 99.9%. None failed, and no loop formed. The start took 430 million updates, and the 4,500 sleepers who left at once 222 million.
Of the 828 slowest pages, 370 have a failure as their largest cause after distance. One holder has 273: folding gives it ten pages a second, on a line of 10 Mbit/s. Without the three holders that have most, the slowest 1% still take 1.71 s.
So the aim of 1.6 s is missed even where computing takes no time.

### The question for many machines

One machine holds about 600 routers with this directory, and the simulator has no processor, disk or memory. So only many machines can say this: among 30,000 real routers, of which some sleep, do the slowest 1% of pages under churn stay within 1.6 s, with none failed, and the largest router within 128 MiB?

### Making it fit

The first plan was 500 machines of four cores for 18 minutes, or 600 core-hours, and we had 330. It came from playing one machine's share on four busy cores: two minutes to prepare, one to load and 50 s to count.
A trial on machines of eight cores, which cost 1.7 core-hours, gave 21 s to prepare 190 routers, 60 s to load their directories, and 10 GB of memory. These made the rest fit:

- The routers' disks lie in an XFS image, where 190 copies of the directory take 0.6 GB and not 39.
- The last count asks about 2,000 blocks. That still took some machines over 35 s.
- Spare machines are given back as soon as they have been left out.

The trial also showed that routers finish loading up to half a minute apart, so links now stay cut until all have. We had meant to ship signed records to the machines, but preparing was too quick to need it.

A start of 240 machines then failed, and was charged 103 core-hours. We had not allowed for that. What was left paid for 144, of which the best 120 played, with 31 routers to a core. That took 221 core-hours.
We expected those machines to be about 40% busy, from the runs of 9,000. They were 70% busy.

### The real run

    wick-lab run WORKLOAD --out out --disks XFS --hosts HOSTS --index N --spares 24 --warmup 220s --settle 10s --census 2000

It was [played once](reports/run-30000-c474eed.txt), at commit c474eed9. The workload is as written until its load ends, at 220 s. We filled its idle last minute with a second load of 1,418 fetches a second, and a repeat of the first minute's kills and cuts.

| 50 KiB pages | Scored | Failed | Median; 99%, in ms |
| --- | --- | --- | --- |
| **As written, which is 1.23 Gbit/s** | 87,116 | **306** | **1,684; 5,561** |
| Without one overloaded holder | 85,593 | 0 | 1,662; 4,177 |
| Of those, at holders whose machine had loaded within a minute | 16,638 | 0 | 1,359; 2,618 |
| **The last minute, at 2.0 Gbit/s** | 44,769 | **211** | **1,861; 9,163** |
| Without that holder | 43,984 | 0 | 1,825; 5,256 |
| Of those, where the machine had loaded within a minute | 8,606 | 0 | 1,466; 3,529 |

No byte was wrong, and no request misdelivered. Of the downloads, 5% failed. The budget ended during the last count, so the report calls 74 journals unfinished. They have every fetch. The 8,620 routers that had been counted agreed on the sample.

The miss has three causes that we could show, beyond the simulator's 2.0 s.

**A bug cost 42% of pages a round trip.** The waits had two peaks, and each site's pages lay in only one. Routers that took over a minute to load [had erased their day keys](bugs/slow-start-erases-day-keys.md). The simulator could not show that, since its disks take no time. It is fixed, but the run could not be repeated.
The report's count of second trips missed it, since such a request now travels with a hello. It shows among the retries.

**Every failed page was of one holder.** Its first guard was a sleeper. It was asked for 23 Mbit/s, of which pages were 3.3 before their filler, and delivered about 3. The mesh's busiest link, which has 4 Mbit/s, lies two hops from it. We infer that its leg went there.
To test whether that is enough, we gave one site among 40 simulated routers ten such fetches a second, with 30 ms more on each link. On lines of 10 Mbit/s none of 1,017 pages failed, and on lines of 4 Mbit/s 118 did. This is [the limit of a leg](crowded-sites.md), and is not fixed.
The report at first blamed 250 of the slowest pages on heralds that were asleep, and we took that for a fault of lazy heralds. It now passes over such heralds, as entries do.

**113 of the 120 machines were saturated.** Packets were 1.2 ms late on average, and 3.5% of them over 5 ms. The report puts 284 ms of the median page down to that. Pages that the bug spared took 204 ms more than simulated ones at the median, and 600 more at 99%, though they also shared links with downloads.
Routers used 356 cores, or 53 µs a packet against 23 among 9,000. A profile of one machine had a third of that in system calls, a fifth in Go's scheduler, and no one part of the router standing out.
Readers who kept asking for sleeping sites presumably made most of the 2.4 million retries.

**Not traced:** the machines that we watched stayed saturated from the moment that links came up until 27 s after the sleepers had left. That departure took 826 million updates, against the simulator's 222, although only 284 links were given up without cause. It ended by itself.
Our guess is that late routers lengthen round trips, which changes links' costs, which makes more work. A link's cost would then need to follow its delay more slowly.

### Memory

The mean router took 60 MiB in that run, and the largest 133. Another that did next to nothing kept nearly 120 from its start to the end.
The index had been built by adding records one by one, which copies a leaf each time. Live leaves were left scattered among the garbage, and the more so the later the collector ran. It is now sorted and built at once.
We loaded 250,000 records on one core, and then had Go return all that it could.

| Room for garbage | One by one: MiB kept; processor time | At once |
| --- | --- | --- |
| 20%, as in a router, twice | 43 and 46; 1.6 and 1.4 s | 35 and 35; 0.62 and 0.62 s |
| 100% | 61; 1.1 s | 35; 0.54 s |
| 400% | 93; 0.86 s | 37; 0.57 s |

In `waking-6` the mean router went from 50 to 43 MiB. The most went from 53 to 63, since the sorted list takes room until it is collected. The first page took 13.7 and 12.7 s.
Whether the largest of 30,000 now stays within 128 MiB was not measured.

## What breaks next

This is arithmetic. At 90,000 routers, with 250,000 blocks and 750,000 records:

1. **Memory.** The index takes about 32 MiB for 250,000 records, so an idle router would need 110 MiB, and over half as much again while it loads. It must move to the disk.
2. **Catching up.** Eight hours' sleep cost about 30 MB and 30 s, and an empty disk 700 MB and ten minutes. A start reads 615 MB, which is half a minute on an SD card. Half of a catch-up is digests and names, which could be shorter.
3. **Beacons** cost the median router 65 MB a day.
4. **The lab.** The simulator grows with routers times doors, to over 200 GiB, and real routers would be 44 to a core.
5. **Routing** holds, with 79 updates a router and second and repairs in 2.25 s in the study. The table's room of 16,000 doors begins to shrink its margin near 120,000 routers.

At three times the load on 30,000 routers, each router carries what it does in `lanternwick-steady`, over slightly longer paths.

1. **The most fetched site** is asked for about 140 Mbit/s through one guard. At 60 it already loses downloads.
2. **Memory.** The largest router took 73 MiB in `lanternwick-steady`, and 103 beside full bridges. The larger index brings those to about 105 and 135.
3. **Lines near doors fill.** In the study's model at this load for each router, 9% of fetches crossed a full link among 90,000 routers.

## Tried in the study, and not built

| Design | Evidence |
| --- | --- |
| Slower or rarer metric updates; quicker distrust of links | Four settings changed steady updates by −8% to +3% |
| Backup successors | Routers already use every feasible friend. Repairs of live doors are 37% of updates |
| At most 1,024 doors | 63% of fetches cross a full link at 90,000 routers, against 9% |
| 1,024 landmarks, and other doors within a radius | Tables fall from 6,938 routes to 1,108 for 6% more hops, but 20% cross a full link. It suits a mesh beyond 90,000 |
| A sharded directory | Look-ups would show what is read |
