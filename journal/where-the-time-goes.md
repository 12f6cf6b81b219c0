# Where the time goes

## The question for many machines

What do pages wait for among 9,000 real routers under churn, with [slot keys](slot-keys.md), without them, and when a router's links share its uplink?
One machine holds 600 routers, whose paths are shorter and whose busiest owner has a fifteenth of the readers. The simulator has the size, but computing and disks take no time there, and slot keys add both.

## The runs

Each run played `lanternwick-steady` with commit 09fd872a and seed 69001, on 80 shared virtual machines of 8 AMD EPYC cores. "Slot keys" is that commit with slot keys turned on. These are all the runs that we made.

    wick-lab run workloads/lanternwick-steady.json.gz --out out --hosts HOSTS --index N --seed 69001 --warmup 100s --settle 15s --census 2000 [--until 220s] [--shared-uplinks]

**The machines were poor.** Their hosts stole 16 to 21% of their time, against 7 to 9% in [0.5.0's runs](full-size-0.5.md), and single machines lost 60% for minutes. After two runs we replaced the worst, which gained little, since the stealing wanders.
So the last column has the pages whose estimated path met only *punctual* machines: those that passed packets under 3 ms late on average, in each second of the page's first 1.5 s. That choice hardly favours short paths. In run 3 it takes 3 ms from the slowest 1% of distances.

| Pages of the load `main` | Machines | Failed | Median; 99%; 99.9%, s | On punctual machines: median; 99% |
| --- | --- | --- | --- | --- |
| The target | | 0 | 0.97; 1.30 | |
| The limit of these lines | | | 0.35; 0.55 | |
| The limit with today's hiding | | | 0.86; 1.09 | |
| [1. Slot keys](reports/time-slot-keys-1.txt) | The best 80 of 86 | 0 of 139,568 | **1.10; 3.13**; 9.04 | 1.03; 1.42, of 35% of the pages |
| [2. The defaults](reports/time-defaults.txt) | The same | 0 of 139,568 | **1.95; 3.96**; 7.43 | 1.80; 2.49, of 23% |
| [3. Slot keys, the first 220 s](reports/time-slot-keys-2.txt) | The best 80 of 118 | 0 of 81,240 | **1.08; 2.57**; 5.33 | 1.02; 1.40, of 41% |
| [4. As 3, with shared uplinks](reports/time-shared-uplinks.txt) | The same | **2,083** of 81,240 | **1.70; over 60** | 1.55; over 60, of 34% |

**No run met either target, even on punctual machines.** None misdelivered a request, gave a wrong byte or lost a claim. **Run 4 broke promise 3** after each lone failure, with fetches that were silent for 32 to 36 s.
Slot keys give 0.56 of the defaults' median, and their routers used 138 cores against 131. With them, 0.2% of requests took a second trip. For runs 1, 2 and 4, the last column and the phases below are from every fourth page.

**How the limits were counted.** The first is one round trip by the quickest path of friends between each reader and its holder, and the page's bytes over all of that holder's links at once. The report now prints it.
The second is the round trip through an entry, a herald and a guard with both paddings, which is 816 and 1,045 ms in `lab/model`, and 40 ms for a page on the usual narrowest line. Neither has a queue, a failure or any computing.
Run 3 is 3.1 and 4.7 times the first limit, and 1.3 and 2.4 times the second. On punctual machines it is 2.9 and 2.5 times the first, and 1.2 and 1.3 times the second.

## A page

The phases are measured, at the reader and at the holder. Cells are each phase's own median and slowest 1%, in ms, so they do not add up.

| Phase | 2. The defaults | 3. Slot keys | 4. Shared uplinks |
| --- | --- | --- | --- |
| Until the holder's program is asked | 1,402; 2,777 | 548; 1,323 | 688; 32,008 |
| Then until the first byte | 455; 1,018 | 441; 1,193 | 551; 9,029 |
| Then until the last | 83; 373 | 77; 353 | 346; 49,922 |

Run 4's figures leave out the pages that got no byte. The causes below are [inferred](explanations.md) from what routers and machines recorded on each page's estimated path. They are mean ms, and cover all loads but for the column of punctual machines.

| What the page did | Run 3: median | Near 99% | Near 99%, on punctual machines | Run 2: median | Run 4: median |
| --- | --- | --- | --- | --- | --- |
| **Travelled** over about 47 links, of which 40 ms is **sending** on the narrowest | 711 | 726 | 876 | 710 | 721 |
| Travelled a second time, for the handshake | 0 | 0 | 0 | 575 | 0 |
| **Waited** in padding, which includes filler and **computing** | 210 | 214 | 228 | 347 | 190 |
| Waited for late or stalled machines | 122 | 1,211 | 247 | 253 | 269 |
| Waited in queues, or for a lost packet | 18 | 27 | 41 | 31 | 434 |
| Waited for a failure's repair, or a retry | 0 | 77 | 7 | 0 | 1 |
| Waited for a **disk** | 0 | 1 | 0 | 0 | 0 |
| Unexplained | 1 | 15 | 14 | 0 | 1 |
| All | 1,067 | 2,277 | 1,411 | 1,919 | 1,620 |

The lab cannot tell computing from padding. That row was 191 ms in 0.5.0, and the rise fits the 15 ms of a capsule's pairings. At 35 µs a packet, all other computing on a page's way is under 2 ms.

## The machines

These are the shares of all 640 cores in run 3, from the kernels' counters.

| Routers' own code | The kernel, for routers | The lab | Stolen by hosts | Other programs | Idle, waiting for a disk | Idle, waiting for packets |
| --- | --- | --- | --- | --- | --- | --- |
| 15.0% | 8.7% | 10.4% | 16.0% | 4.4% | 0.3% | 45.2% |

Profiles of 10 s were taken with `perf` on a few machines of each run. They are flat. With slot keys, routers spent 41% in the kernel, 14% in Go's runtime, 8% in tunnels, 6% in AES, 5% in pairings and 3% in flows.
A packet cost routers 35 µs with and without slot keys, against 24 in 0.5.0, while the lab's own cost rose only from 14.4 to between 15.1 and 16.6. The machines differ, so that is a suspicion and no measurement.

| Start of run 3, s | Half of the machines | 90% | The last |
| --- | --- | --- | --- |
| All routers launched | 0.3 | 0.4 | 0.7 |
| All tunnels up | 10.4 | 12.0 | 13.7 |
| All can ask for every block | 18.8 | 19.8 | 21.6 |
| All their sites can be reached | 20.9 | 21.9 | 23.2 |

That tail is 1.4 s. The last two machines were among the fullest, with 121 routers, and later lost 23 and 27% of their time. Over all machines, neither explains much. Processor time is not sampled during the start.

## Why the last were last

| The largest cause beyond distance and padding, among the slowest 1% of run 3 | Pages |
| --- | --- |
| A slower machine | 1,408 |
| A failure | 151 |
| A retry, a silent tunnel or a forger | 30 |
| More work: a full link | 15 |
| Unexplained | 30 |

**A machine that loses over half of its time passes packets 15 ms late on average,** against 0.5 ms when it loses under a tenth. That was so in 5.5% of the machines' seconds. Friends share a machine, so a page crosses it several times.
This is the lab's doing, since members' routers do not stall by the hundred. It also made routers give up working links 159 times, and 677 times in run 1.

On punctual machines the page near 99% simply has far to go. Failures decide the slowest 0.1%: a page that meets one mostly loses 1 to 2 s, [as before](what-the-tail-is.md#under-churn).

**With shared uplinks the last pages wait for other people's downloads.** Only 68% of the bytes arrived, and 53% of the downloads of 5 MiB failed. Ten holders have 3,406 of the 4,849 failed pages of all loads.
The report puts 3,014 behind five routers of 25 Mbit/s that carry others' legs. [Ideal links](members-homes.md) had lost 0.16% of the pages where real routers lose 3%. [One cause](shared-uplinks.md) is that a router's tunnels did not yield to each other's pages.

## What stands in the way

With an uplink for each link, distance and padding are 1.10 s of the 1.41 near 99%, and machines most of the rest. We tried each way to shorten them in the model, which lays cheapest paths on the same graph. Rows with a star needed a few lines that were not kept.

    go run ./lab/model workloads/lanternwick-steady.json.gz '{}' '{"Race": 8}' '{"Guard": {"WaitMS": 32}, "Entry": {"WaitMS": 32}}'

| Design | Round trip: median; 99%, ms | Owners; readers named, % | Other cost |
| --- | --- | --- | --- |
| Today's | 816; 1,045 | 5.53; 5.21 | |
| No padding | 633; 899 | 29.9; 26.9 | |
| No entry | 696; 979 | 6.67; 7.93 | |
| No herald, as a bound* | 746; 968 | The same | Every reader would know the guard |
| Padding to 150 ms, not 180 | 763; 1,002 | 6.05; 5.69 | |
| A secret wait below 32 ms, not 64 | 785; 1,005 | 5.80; 5.52 | |
| Padding to 200 ms, and a wait below 32 | 820; 1,041 | 5.49; 5.22 | |
| Doors only in the mesh's central half* | 776; 1,089 | 6.70; 6.17 | |
| Heralds only from that half* | 810; 1,049 | The same | |
| A link's rate counts for half as much | 808; 1,040 | 5.61; 5.27 | |
| All eight heralds at once | 806; 1,025 | The same | [It names the block](races.md) |
| Sixteen heralds | 803; 1,029 | The same | Twice the tethers, and twice as many doors see a site's visits |

**Whatever gains more than 20 ms gives away more of owners, so nothing was changed.** Of eleven mixes of padding and secret wait, none that names no more gains over 4 ms.
The page's bytes leave little too. After its first byte, the median page on the most punctual machines took 69 ms behind a line of 10 Mbit/s, which needs 52 for it and its filler.

Two ideas failed on paper. A reader could skip the padding for a first request, which answers nothing. But a page can make the browser wait for any time before it asks.
And a guest could shorten its padding when a packet comes late. But a router on the leg could then hold packets until the answers shift, and so read the padding's length.

## One router with 830,000 records

That is the directory of 100,000 routers. We played `waking-6` with `"notices": 830000`, once as it is and once with an empty disk. Six real routers ran on six cores and then on one, and the one that returns has 10 Mbit/s in all.

| Figure | 830,000 records | [250,000](growth.md), in an earlier release | The aim at 30,000 routers |
| --- | --- | --- | --- |
| Private memory when idle | **103 to 107 MiB** | 43 | 64 |
| At the most: while starting; after an empty disk | **185; 208 MiB** | 63 | 128 |
| The directory's file | 850 MB | | |
| Processor time to start, with the file in the kernel's cache | 2.2 s | | |
| With 3% stale: first page; MB received | **43 s**; 46, which take the line 37 s | 13 s | 20 s |
| With an empty disk: first page; MB received | **445 s**; 541, which take the line 433 s | 199 s | 120 s |
| Processor time for that | 119 s | | |

The lab's records have no heralds, so real ones are larger. Catching up already runs at 85 to 97% of the line's rate, and only fewer bytes can shorten it.

**At 100,000 routers, waking breaks first.** A router neither reads nor serves until it has caught up, so a laptop on such a line would be dark for 43 s after each night, and a newcomer for over seven minutes. Memory comes next, on boards of 256 MB.
Both grow with the directory, because every router holds all of it. Shared uplinks and the busiest site's one leg do not wait for that size: they fail at 9,000.
