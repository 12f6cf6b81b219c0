# A page in one round trip

**Partly gone:** [the common pass](common-pass.md) replaced day keys.

[The protocol](../docs/protocol/sessions.md) has the messages. This entry has the reasons. It undoes [the wait for the handshake](requests-wait.md).

## The problem

0.4.0 made every request wait for the handshake. That ended two bugs: a seized serving key opened recorded paths, and an old disk with a wrong clock served a recorded request again.
It also cost each page a second trip through the mesh. On 9,000 real routers the median page went from 0.98 s to 1.80 s, and the slowest 1% from 1.31 s to 2.44 s.

A first hello is made from public data. So its holder can open it until some key is erased, and that key must be on disk, or restarts would show. No design with one round trip keeps 0.4.0's guarantee whole.
The question was how short the window can be, and what it costs.

## The options

The waits are from a model of the 9,000-router graph with no churn, which is within 5% of the simulator. Bytes are arithmetic, at 25,000 and 250,000 blocks.

| Design | Median, 99%, ms | Verdict |
| --- | --- | --- |
| 0.4.0 | 1,710, 2,176 | |
| **A key for each day, in the beacon** | **935, 1,200** | Chosen. Each router receives 4 or 43 MB more a day |
| Hourly keys in a record of their own | 935, 1,200 | 19 or 192 MB a day, and frequent records show who is up |
| Identity-based keys of ten minutes | About 940 | Best on paper, but the only Go library says that it still needs a security review |
| Attribute-based keys from circl | About 990 | 3 kB a key, 34 ms to seal and 14 ms to open |
| Puncturable encryption | | Only research code exists |
| A herald or the entry seals the hello again | 935, 1,200 | With 5% observers, 10 to 14% of hellos stay readable for ever |
| A fresh key fetched from the entry; a herald; the guard | 1,152; 1,355; 1,492 at the median | Too slow |
| One session that carries many streams | | On real routers, pictures were no quicker, and their slowest tenth took 7.0 to 7.8 s against 5.1 s |

With day keys, a seizure opens that day's links and first pages. In return, the links of earlier days can no longer be read, which 0.4.0 exposed for ever.

## Where the build departs from its prototype

| The plan | What was built | Why |
| --- | --- | --- |
| 16 keys inside every beacon | 15 keys beside it, under its signature | Stored beacons of earlier releases keep their signatures, and doors' beacons stay small. With 15, five records fit a page of the disk, and with 16 only four |
| A record in one message | Its keys go in two messages before it | The narrowest path has room for 448 bytes. The prototype would have stalled there, and no test showed it |
| Random private keys, stored by block | Random seeds, which give keys only together with the serving key | A public key in the directory would have tied the file to a block that its member had since removed |
| A beacon begins with today | It begins with yesterday | Witnesses who are most of a day ahead could otherwise drop today's key |
| Witnesses give their own clocks | They give their agreed time | Anybody can ask any door. A site whose program shows a clock that is 7 s wrong would be matched with the one door that has such a clock. The price is that a door which has been fooled repeats the lie. By arithmetic that stays rare while under a tenth of doors lie |
| The median of those who answer | Three of the five drawn must agree | A hostile entry could pass on only its accomplices' answers |
| No key, for any box that does not open | Only if today's published key is really missing | A revoked reader could otherwise ask with yesterday's key, at any time, whether the site is up. A reader whose clock and witnesses disagree now tries both days instead |
| The holder keeps each visit key | It derives them from a secret that it changes every five minutes | A crowd of 1,250 a second would have left 750,000 keys in memory |
| The owner has its guard close shortcuts | A shortcut closes at the first hello that gets no note | One rule covers a revocation, a new claim and a crowd, and the guard is told of none. A revoked reader gets one round of hellos past the heralds |
| Visits kept apart by the embedding site | A browser's request continues a visit only if it comes from the site's own page | A proxy cannot see who embeds a page that sends no referrer |
| Only holders that know of others ask for keys | All do | A backup can set up a second holder without the first one's knowledge. Without the keys a page takes three trips |

A query counts as a credential, as it did in 0.4.0, so a first page with a query still takes two trips.

## The prototype's failures

| Failure | Cause | Now |
| --- | --- | --- |
| 25 tests of the directory and the routes | The size of a record | They pass unchanged |
| Three in which a shortcut kept a reader at one holder | Every stream took shortcuts | Only those that name a visit do |
| `TestAStandbyThatDropsPollsBringsAboutNoTest` | Not the prototype's. The code before it fails on 2 of 15 other seeds, when the standby also lies on the guard's way to a herald, and so drops both polls | The repeated poll takes four detours. It passes on 20 seeds. Two detours were not enough |
| `TestPicturesMoveNoEntryOrGuardWhateverTheDraws` | Any change of the random draws moves [a known bug](bugs/pages-move-a-slow-entry-or-guard.md) to other seeds | See that entry |
| `TestRandomFaults/7` | Not traced in the prototype | It has passed since this build first ran it whole |
| Two owners' visits to their own new blocks timed out | Such a visit is delayed by three times the *mean* round trip to the guard, which keeps a slow start for minutes. Two minutes after a slow spell, the owner waited 1.54 s, and others 0.33 s | It goes by the last probe, up to twice what the route's metric stands for. The probe alone was not enough: 18 s after an overloaded start of 900 real routers, two such visits took 14 s or more |

## A bug that it brought out

`TestVisitorsGetPastAHolderThatRefusesThemAtThreeGuards` failed on 13 of 15 seeds with this change, and on 2 of 15 before it. A reader was told that nothing is published, although one holder serves the port.
Heralds choose a holder by the pick, modulo the holders that have not failed lately. They counted two innocent things as failures: a hello whose reader had withdrawn it, and one that a later attempt of the same stream had overtaken.
Their counts of holders then differed, and four picks in a row could all lead to one. Neither counts now, and the test passes on 20 seeds.

## Results

Each figure is the median and the slowest 1% of 50 KiB pages under churn, in ms.

    wick-lab bench --routers 600 --seed SEED --settle 25s

| 600 real routers, in turn on a quiet machine | 0.4.0 | This change (8bde6351) | Routers' cores | Second trips |
| --- | --- | --- | --- | --- |
| Seed 71301, with a busy host | 1,551, 2,116 | 822, 1,876 | 5.51; 5.37 | 30 of 3,483 |
| Seed 71302 | 1,402, 2,545 | 793, 1,218 | 4.34; 4.88 | 14 of 3,471 |
| Seed 71303 | 1,400, 2,876 | 808, 1,915 | 4.31; 4.36 | 28 of 3,439 |
| Pooled | 1,443, 2,425 | 807, 1,680 | | |

That commit also has [the leg's new secret](../docs/protocol/hiding.md#legs). Its second holders did not yet ask for keys.

| The same, on three other seeds | 0.4.0 | 24f587b5, with all later changes | Routers' cores | Second trips |
| --- | --- | --- | --- | --- |
| Seed 82401 | 1,464, 2,873 | 841, 1,194 | 4.94; 5.24 | 1 of 3,443 |
| Seed 82402 | 1,409, 2,904 | 842, 2,369 | 4.81; 5.12 | 14 of 3,480 |
| Seed 82403 | 1,351, 2,743 | 761, 1,500 | 4.44; 4.80 | 15 of 3,493 |
| Pooled | 1,405, 2,800 | 812, 1,994 | | |

That is 0.58 of the median, against a target of 0.6, and 0.71 of the slowest 1%, against 0.65. Routers use 7% more processor time. [A later entry](what-the-tail-is.md) traces those.

    wick-lab sim workloads/lanternwick-steady.json.gz --ideal --sizes 51200 --warmup 30s --warm --blocks 3000 --observe=false --until 220s

One run of that, on 9,000 simulated routers, gave 907 and 1,229 ms, and 19 of 53,162 requests took a second trip.

Over the whole workload, the prototype's slowest 1% was 1,326 ms against 1,235 for release 0.3, and 70 ms of that gap had no known cause. Played again, it gave the same figure. Of its 305 slowest pages, 112 were of one block, the second busiest,
nearly all after 240 s. The report blames a link of 10 Mbit/s for 86. Without that holder's pages, the figure falls by 78 ms. So the gap is one busy site on a narrow path, which filler loads a quarter more, and not a cost of day keys. The run above ends before that time.

## At full size

One machine holds about 1,500 real routers, and the simulator has no processor, disk or kernel. These questions need more machines:

1. Do the slowest 1% of pages stay within 1.4 s on 9,000 real routers, with the downloads that fill links, and with each holder's wait for its disk?
2. How many pages take a second trip there, with all 25,000 blocks and their second holders?
3. With that trip gone, what is the largest cause among the slowest 1% and 0.1%, in the steady run, the split and the big owner's return?

Each workload was played once at commit 4a5025d8, which also has [admission](admission.md) and [the short patience](earned-patience.md). The 86 machines had 8 shared cores each, and their speeds may differ twofold.

    wick-lab run WORKLOAD --hosts HOSTS --index N --warmup 100s --settle 15s --spares 6 --until 220s   # 230s for the split, 180s for the big owner

| 50 KiB pages | 0.4.0 | 4a5025d8 | Target |
| --- | --- | --- | --- |
| [Steady](reports/one-trip-steady.txt), under churn: median; 99%; 99.9% | 1.80; 2.44; 4.17 s | 1.04; 1.82; 4.27 s | 1.03; 1.4; 2.3 s |
| Second trips there | All | 158 of 193,550 | 0.3% |
| [The split](reports/one-trip-split.txt): 99%; failed | 8.2 s; 0 | 14.4 s; 549 of 108,076 | 4 s; 0 |
| [The big owner](reports/one-trip-big.txt): failed | 104 of 2,237 | 756 of 2,237 | None, or 70% of its leg is finished pages |
| Time stolen by the machines' hosts in the steady run: mean; worst | 10%; 43% | 15%; 44% | |
| Routers' cores in the steady run | 105 | 122 | No more |

**The steady run's tail is the lab's.** Late or stalled machines are the largest cause for 664 of the 1,185 slowest pages under churn, and one machine for 414. It had the third busiest site.
Links were given up 665 times, 19 of them with no fault behind it. The report's last count is of the machines stopping.

**The split and the big owner are worse than in 0.4.0.** Both have one cause: a leg over a link of 10 Mbit/s, which carries 17 filled pages a second. The split's busiest site is asked for about 23, and has 846 of the 1,109 slowest pages. The second busiest has 148.
The big owner is asked for about 30, and finished 17.0 a second, which is 69.6% of that link. Their pages wait in the holder's queue until their minute is over.
Any change to the code draws other guards, so one run cannot say how much of the difference from 0.4.0 is luck and how much is admission. [A later entry](what-the-tail-is.md) takes that further.

That leaves one more question for many machines: what is the steady run's tail if the worst third of them is left out?

[One run](reports/one-trip-steady-quiet.txt) at commit d31d978e used the best 84 of 120 machines. Their hosts stole 7% of their time, and 42% of the worst one's.
Pages under churn took **1.01 s at the median, 1.55 s at 99% and 2.67 s at 99.9%**, and none failed. With lone failures only, the 99% was 1.37 s. Routers used 103 cores, against 105 for 0.4.0, whose machines lost 10%.
Of 193,557 requests 159 took a second trip, and 4 of 640 links were given up with no fault behind it.

| Largest cause, among the pages under churn | Of the slowest 1,262 | Of the slowest 160 |
| --- | --- | --- |
| Unexplained, mostly about 0.4 s in the answer | 466 | 3 |
| Late or stalled machines | 417 | 6 |
| Failures and retries | 315 | 150 |
| Full links | 50 | 1 |

The unexplained pages are at many sites of middling popularity. An untested guess is that they wait for a leg's window that downloads have filled.
One failure has 32 of the slowest 160: router 2699 was killed beside the owner of a busy site.
