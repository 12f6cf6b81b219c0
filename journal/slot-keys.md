# Slot keys under a lock that friends keep

## The problem

After [the common pass](common-pass.md), every first request but `GET /` still took two round trips, and so did every page of the lab. A holder that answers a first packet can open it until some key is gone.
Day keys left a day's addresses on the disk, and a disk that was stopped or copied opened up to 15 days. A router that is off erases nothing, so something outside its disk has to forget.

## The options

| Option | Result |
| --- | --- |
| An X25519 key for each five minutes | 138 kB in each record |
| Keys in memory alone | Each restart shows, and costs days of second trips |
| **Identity-based keys for each slot, stored under a hash chain that friends step** | Chosen. [The protocol](../docs/protocol/slots.md) describes it |
| Two chains at different friends | Lost after 10% of absences, against 1.1% (modelled) |
| A beacon as soon as a lock is lost | After three losses a friend ranks the owner's block 43rd of 25,000 (modelled) |
| Friends drop the old chain when told | Not built. When they are told would show the disk's work, and an old disk would lose its keys. They keep eight |
| Ten masters of 48 bytes, with keys in the larger group | 484 bytes, as for day keys |
| **Two masters of 96 bytes, with keys in the smaller group** | 196 bytes, so a record has 525 in place of 813. A key has half the size, and takes about half the time |
| One master | All 15 days would have to be derived within one slot |
| A beacon keeps the present master | It would show whether that was lost, or prolong the loss. So all are new, and a late second holder borrows keys |

On a busy Xeon, sealing takes 9.0 ms, opening 5.9 and a key 0.84. A 32-bit build takes 80, 50 and 7.9. A beacon's keys take about 3.6 s in all, and 200 kB of disk.
We have not read the assessment of the library's scheme, and CIRCL gives no guarantee. Noise lies outside it, so a flaw opens nothing without a seizure as well.

## What it gains

0.6.0 (51a7cbd3) and this change ran in turn on 32 EPYC cores, each with its own lab and defaults. The change includes the common pass, which by itself does not move these figures. No page failed.

    wick-lab bench --routers 600 --seed SEED --settle 25s

| Seed | 0.6.0: median; 99%, in ms | Cores | Slot keys | Cores | Second trips |
| --- | --- | --- | --- | --- | --- |
| 771401, first pace | 1,365; 1,868 | 4.85 | 807; 1,216 | 11.2 | 19 of 3,472 |
| 771402, first pace | 1,331; 1,948 | 4.33 | 773; 1,244 | 10.3 | 10 of 3,420 |
| 771403, first pace | 1,435; 3,297 | 4.79 | 790; 1,508 | 10.5 | 9 of 3,476 |
| 552911 | 1,473; 2,223 | 5.61 | 826; 1,596 | 6.74 | 6 of 3,490 |
| 552912 | 1,405; 2,099 | 5.17 | 803; 1,601 | 7.78 | 9 of 3,437 |
| 552913 | 1,436; 1,967 | 5.52 | 829; 1,373 | 6.36 | 17 of 3,434 |

In the last three pairs the median is 0.56 to 0.58 of 0.6.0's, against a target of 0.6. **The slowest 1% is 0.70 to 0.76, against 0.65, and processor time 1.15 to 1.50, against 1.2.**
The host took the most time from the run with 1.50. The slowest pages were not traced. 300 simulated routers gave 626 and 849 ms, with no second trip. A run with 9,000 was not finished.

## Once they were the default

The same command ran on three more seeds, on a host that took much of the processors' time. In the third build, [sealed pages](saved-at-a-friend.md) skip their fast start, which shows what that costs. It is no default.

| Seed | Build | Median; 99%, in ms | Cores | Taken by the host | Second trips |
| --- | --- | --- | --- | --- | --- |
| 863521 | 0.6.0 | 13,200; 468 pages failed | 8.3 | 65% | |
| | Default | 1,718; 7,067 | 10.8 | 58% | 1.8% |
| | No fast start | 826; 1,811 | 7.67 | 11% | 1.2% |
| 863522 | 0.6.0 | 1,412; 3,439 | 6.17 | 12% | |
| | Default | 817; 1,753 | 8.65 | 17% | 0.61% |
| | No fast start | 806; 2,044 | 7.65 | 13% | 0.55% |
| 863523 | 0.6.0 | 1,501; 2,528 | 5.85 | 4% | |
| | Default | 830; 1,572 | 7.43 | 4% | 0.58% |
| | No fast start | 857; 2,277 | 6.15 | 0.2% | 0.46% |

The first pair shows only the host. In the other two, the median is 0.58 and 0.55 of 0.6.0's, and the slowest 1% is 0.51 and 0.62. **Processor time is 1.40 and 1.27, against 1.2, and second trips miss their 0.5%.**
Those were not traced here. In a run of 9,000 routers, holders that had just restarted asked for the pass for up to 50 s.

**The tail is failures.** In those two runs, three quarters of the slowest 1% had a retry. A router that was killed or paused on their way, or a cut link, cost them 0.9 and 2.0 s, against 1.6 and 2.0 s in 0.6.0.
Slot keys save a round trip, and not that wait. So the ratio depends on whom the faults happen to hit: the third build has the same protocol, and had 0.59 and 0.90.

**Most of the extra processor time is not in slot keys.** In a profile of 80 real routers, pairings took 5%. Sealed pages took 8% by themselves, and each also wakes the runtime's monitor and syncs a friend's disk.
An idle router cost 1.5 times as much as in 0.6.0. The bench runs within the first three minutes of all routers, when those pages leave about three times as often as later. Without that fast start, the ratios were 1.24 and 1.05, although the host took less from those runs than from the default's.
We did not shorten it, since commands wait for those pages. The rest of the profile is flat: the kernel has 37%, and Go's scheduler and collector 18%.

## Once tolls and the sharing of an uplink were the default

0.6.0 and 5e343c51 ran the same command in turn on 32 EPYC cores, on three fresh seeds and with no run to warm up. These are all six runs. No page failed.

| Seed | Build | Median; 99%, in ms | Cores | Taken by the host | Ratios to 0.6.0: median; 99%; cores |
| --- | --- | --- | --- | --- | --- |
| 770101 | 0.6.0 | 1,453; 3,183 | 4.93 | 1.5% | |
| | Default | 796; 1,553 | 7.00 | 1.8% | 0.55; 0.49; **1.42** |
| 770102 | 0.6.0 | 1,373; 2,479 | 4.67 | 0.01% | |
| | Default | 771; 2,030 | 6.55 | 0.03% | 0.56; **0.82**; **1.40** |
| 770103 | 0.6.0 | 1,441; 2,369 | 5.23 | 0.11% | |
| | Default | 827; 1,673 | 6.76 | 0.08% | 0.57; **0.71**; **1.29** |

The median meets its 0.6 in every pair. **The slowest 1% misses its 0.65 in two pairs, and processor time misses its 1.2 in all three.** Whole runs, with their start and the lab, took 1.64 to 1.68 times the processor time.
The one pair that meets 0.65 is also the one that the host disturbed: it took 20% and 25% of the first five seconds. The slowest pages were not traced. Second trips are missing, because our filter of the output dropped their line.

**These meshes had no tolls.** We did not read the routers' tolls, but a new router sets its first after 7.5 minutes at the earliest, and each run was over in under three. So the figures leave out the 10 to 13% that [tolls](tolls.md) cost a calm page in the simulator.
Nor do they show what [sharing an uplink](shared-uplinks.md) gains, since the bench gives each link its own.

## A new mesh derives all its second terms at once

To leave the fast start out, we ran `wick-lab bench --routers 40 --settle 330s` on one core, with 0.6.0 and 739bab45 in turn. The routers used 0.24 and 0.49 cores with seed 881, where other work disturbed the second run, and 0.26 and 0.57 with seed 882.
That was a wrong guess at a quiet time. Each block derives its second term, about 3,750 keys, between 5 and 15 minutes after it is signed, and all the bench's blocks are new. We infer that this is the cause, and did not profile those runs or wait longer.

A profile of the usual bench on 40 routers, after the first terms, had 1.56 times the samples of 0.6.0. Of that 0.56, capsules were 0.12, sealed pages 0.08, the runtime's monitor 0.05, and the packet loop 0.20. That core was shared too.
No single part is worth the 0.36 that the target needs, so nothing was changed.

## What failed

- **The first pace derived four keys a second for 18 minutes.** The lab's 1,700 blocks are all new, so that doubled its processor time. The first term is now derived within 23 s, which also shortens the time in which a crash loses it, and the second ten minutes later.
  That moves the work out of the measured time, and does not remove it: whole runs, with their start, took 1.6 times the processor time at either pace. A site signs about once in five days.
- A quarter of the lab's pages took two trips, since its further ports were not said to speak HTTP. It now says so, as a member does with `--http`.
- One share of a core for all pairings let a flood at one site delay another by 24 ms, which would link them. Each block now has its own. A flood by all heralds still costs the same site's readers a trip.
- A holder that was paused with all its clocks told friends its lock at the old slot, so posing to them opened the whole pause. An independent test found that. A kept lock now never stays behind the agreed time.
- A shut capsule first drew the question for the pass at a public site too, which made refusals slow.

## What stays open

The design's own test of lost locks failed at first, so slot keys stayed off until [friends stored their locks](lost-locks.md).

[A hostile friend](bugs/hostile-friend-and-seizure-show-addresses.md) helps a seizure, [an answer's time](bugs/first-answer-shows-a-slow-processor.md) shows a slow board, and [an old disk](bugs/old-disk-keeps-slot-keys-again.md) forgot that a site had opted out, which is fixed.

**Sites on macOS and Windows always take two trips,** because a machine that sleeps with a lock in its memory could open all that is sent meanwhile, and the router hears no warning there. Two ways would end that, and neither was built.

- Both systems have a warning: `PowerRegisterSuspendResumeNotification`, and `IORegisterForSystemPower`, which needs C. We could make neither system sleep, and a warning that fails would fail silently and give up a secret. It needs a trial on real machines, with modern standby and an empty battery.
- A router could keep no lock in memory, and ask its friends in each slot for that slot's key alone. That needs no warning, but has a message to each friend every five minutes, and a lock of its own for each term.
