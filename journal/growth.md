# Growing to 30,000 routers

## The problem

The aim is I2P's size: 30,000 routers, 83,000 blocks and 250,000 records, with 30% of routers asleep twice a day. A study of 0.4.0 found that routing holds there, and that four things do not.
Beacons would cost the median router 200 MB a day. A router with 60% of its records stale sent 262 MB while it caught up. Polls were three quarters of idle flow bytes. And 48% of legs outran their padding.

Each figure is one run, on a machine that other work kept over 90% busy.

## The commands

| Figure | Aim | Result | Trial |
| --- | --- | --- | --- |
| Directory bytes that the median router sends in a day | 40 MB | 22 MB | A, scaled to 83,000 blocks |
| Catching up after 8 hours at 10 Mbit/s: bytes both ways; first page | 20 MB; 20 s | 14 MB; 14 s | B |
| Written to the disk meanwhile, on ext4 | 10 times those fetched | 2.7 times | B |
| The first page with an empty disk | 5 minutes | 199 s | B, with that disk |
| Memory of an idle router | 64 MiB | 48 to 55 MiB | B |
| Idle bytes sent each second: median; 99% | 2.5; 20 kB | 2.4; 19 kB | C |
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
We did not put door records on disk. That is a new file for about 1.5 MB at each restart, beside 200 MB of idle traffic a day.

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

One machine's share of `lanternwick-30000` was played alone, with the other 479 missing. Its 67 routers were prepared in two minutes on four busy cores, and had loaded their directories a minute later. They took 2.8 GiB, and the largest 55 MiB.
The last census took 50 s of the 60 that it had, so its limit now grows with the blocks. On XFS all their disks took 345 MB. On ext4 they would take 14 GB. Machine 0 gets only two routers, which carry as much as others' 67.

The run needs 500 machines of four cores, 16 GiB and 20 GB of free disk. That is 16 routers to a core, against 12 in the runs of 9,000, each with under a third of their load. Machines of eight cores would need 28 GB each, or `--disks` on XFS.

    wick-lab run workloads/lanternwick-30000.json.gz --out out --hosts HOSTS --index N --spares 20 --warmup 5m --settle 30s --deadline 18m

We expect three minutes to prepare, two to start, five to play and two to count. With the machines' own start that is about 600 core-hours. No machine should send over 200 Mbit/s. The journals will come to about 100 MiB.
The workload is `generate --routers 30000 --load 0.3 --notices 166667 --sleepers 30 --stale-percent 3`.

The simulator now starts such a mesh once, and not twice. With the blocks [folded](../docs/lab.md) to 1,300, ideal links and the check for loops, all 30,000 routers were ready with 2,233 doors and 168,000 records, in 26 GiB of heap and 38 of memory.
That took 430 million updates and two processor-hours, most of which seems to go to waiting for memory. When 4,500 sleepers left at once, routing took 228 million updates, and all sites on the mainland were back in 6 s.
We stopped the run by mistake, 3 s into its load. By then 881 pages had arrived. None had reached its deadline, so that gives no figure for waits or failures. With all blocks it had taken 39 GiB before the routes had spread, when we stopped it. We estimate that it needs 64.

### The question for many machines

One machine holds about 600 routers with this directory, and the simulator has no processor, disk or memory. So only many machines can say this: among 30,000 real routers, of which some sleep, do the slowest 1% of pages under churn stay within 1.6 s, with none failed, and the largest router within 128 MiB?
A trial on four of those machines comes first, to learn how long each phase takes there.

## What breaks next

This is arithmetic. At 90,000 routers, with 250,000 blocks and 750,000 records:

1. **Memory.** The index takes about 37 MiB for 250,000 records, so an idle router would need 125 MiB. It must move to the disk.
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
