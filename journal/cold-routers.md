# What a router must cost, and what it could shed

**Problem.** 0.3.0 missed all six of its aims for cost. [Trains](trains.md) had left a flat profile, and nobody had measured how far that was from the least possible.

**Result.** Routers take 16% less processor time for the same workload, the lab 8% less, and transit is a fifth quicker. Memory is now within its aim in what we could run.
The other five aims are still missed, and for three of them a forwarder with no protocol at all uses most of the allowance.

Real figures are from a virtual machine with 32 AMD EPYC cores, with builds side by side, three times. *The mesh* is 140 real routers at 1.5 times Lanternwick's load, with seeds 701 to 703.
Routers draw their guards anew in each run. So two runs of one build differ by about 5% in processor time, and by up to 40 ms in a page's median.

## The roofline

`bench/bare` runs forwarders that use wick's socket, open each packet and seal it again. Its hub feeds them as the lab would, though with one call for each packet.

| Figure | Bare | The aim allows | Now | 0.3.0 |
| --- | --- | --- | --- | --- |
| Routers in the mesh, µs a packet, at three packets for each wake-up | 26 to 27 | 27 to 30 | 34 to 37 | 39 to 44 |
| The same at ten | 12 | | | |
| The lab in the mesh, µs a packet | 18 to 20 | 19 to 22 | 21 to 24 | 23 to 26 |
| Transit, s for each GB | 1.0 (on loopback) | 1.6 to 2.0 | 2.4 to 2.5 | 2.5 to 2.8 |
| 30 routers on a core, ms for a page's 390 packets | 0.8 to 1.0 | 2.5 | 3.6 to 3.9 | 4.1 to 4.3 |

The design had put the floor at 200 s for each GB, by assuming ten packets for each wake-up. Routers get 3.2 to 3.6 in simulation. **So the aim of 425 s needs fewer wake-ups, and no faster code can reach it.**
The same holds for the lab, most of whose time is the kernel's waking of routers.

A page on the shared core also needs about 0.5 ms of key operations, 0.45 ms of the kernel's local TCP and 0.15 ms of end-to-end ciphers, by the profile.
That leaves about 0.5 ms of the 2.5 for tunnels, flows, doors, sessions, the proxy and Go's runtime, which take 1.7.

## What wakes a router

We counted in a simulation of 300 routers without padding, before the changes below. Heartbeats and ticks are overstated, since half of that run is idle.

| Cause | Wake-ups, % | Packets, % |
| --- | --- | --- |
| Trains of downloads, and their pacing | 34 | 61 |
| Trains of pages | 18 | 13 |
| Hellos, replies, probes and sessions' acks | 23 | 7 |
| Closes and credit | 5 | 2 |
| Seeing that a last packet has arrived | 8 | |
| Tunnels' acks | 3 | 10 |
| Ticks, heartbeats and other tasks | 9 | 7 |

A lone message costs each hop two wake-ups, since the sender must look whether its ack has come. A later look would delay the repair of a lost hello, and so the slowest 1% of pages.

| Tried, alone | Wake-ups | Packets | Pages' median | Kept |
| --- | --- | --- | --- | --- |
| Sessions' acks every 256 KiB, not 64 | −3.2% | −1.2% | +1 ms | Yes, 6f2a6d8 |
| Trains of 24 ms, not 12, beyond 1,280 KiB | −2.5% | 0 | +4 ms | Yes, 6f2a6d8 |
| Trains of 24 ms for all downloads | −8.3% | −0.5% | +4 ms | No: 1 MiB took 4% longer |
| That with bursts of 14 ms, not 8 | −15% | −0.7% | +9 ms | No: the same, and such a burst is nearly the queue that cuts a tunnel's rate |
| Pages' trains of 5 ms, not 2.5 | −7.4% | 0 | +15 ms | No: pages are the main job |
| A train's ack after 30 ms, not 15 | 0 | −1.1% | +3 ms | No: a tunnel to a starved friend regained 83% of its line, and its test wants 90 |

Each row is one seed, and a quick trial of its idea. Those that were kept, with a reader's last ack waiting for its end (cb028bd), gave 5 and 6% fewer wake-ups and 1.0 and 1.2% fewer packets with two seeds, and the same median.
Added up, all six would save under a third of the wake-ups, or about a sixth of the time.

**Packets are therefore at about 1.28 times the least, and miss 1.25.** Closes of flows that lost a race could wait for company, and save about 1.4% more by our count.
That needs a mark on the wire whose leak nobody has studied, so it was not built.

## Each change alone

Each column says what the build without that change measured, beside the whole build.

| Change | Routers' time in the mesh, without it | Pages a second on one core, offered 500, without it |
| --- | --- | --- |
| None left out | | 199, 244, 229 |
| The lab hears a pulse, and does not ask for the status (bf6bdd9) | +2, +7, +7%; the lab's +3, +6, 0% | |
| Fewer lone messages (6f2a6d8, cb028bd) | +3, +7, +8% | |
| A connection's writes leave together (aa55bd2) | −5, +6, +3% | 189, 196, 232 |
| A contended router waits for its turn (1d1f5b0) | | 176, 205, 217 |
| Sent payloads lie end to end (00d223a) | | 197, 231, 218 |
| All of them, which is 0.3.0 | +17, +19, +20% | 151, 73, 196 |

The pulse makes the measuring cheaper, and gains a member nothing. The third and fifth rows are within the noise, and were kept because their profiles show work removed.

Linux lets a process that wakes interrupt the one that woke it. Routers on one core so passed each page along in pieces. `SCHED_BATCH` ends that, but makes a router
wait for another program's turn to end. So a router takes it only while its timers are 8 ms late anyway.

**A profile-guided build gained nothing.** With a profile from all three loads, the mesh took 1 to 2% more, the shared core finished 214, 202 and 197 pages, and transit was 4 to 11% slower.
The time goes to misses of the cache, which inlining does not cure. It was never committed.

Two wrong guesses: we expected work for clients that had given up to matter, but a finished page takes only 1.1 to 1.2 visits. And Go's monitor thread still takes 6% of a shared core,
since each accept, connect and close wakes it. Avoiding that would take our own TCP plumbing, which was not built.

The shared core can still collapse at 1,400 pages a second. It did in one run of three, and 0.3.0 in two, each time with four or five hellos for a finished page.
The admission counts a connection for only 4 s, while its retries go on. That is our guess at the cause, and it is untested.

## Transit

A third of a saturated router's time went to copies and pools that missed the cache. Chunks that grow to 16 KiB (31a2220), and sent payloads in such chunks (00d223a), let the processor read ahead.
The cipher's share of the profile rose from 28 to 34%, and the rate from 2.7 to 3.0 Gbit/s to 3.3 to 3.8. That is 0.89 to 1.07 times Yggdrasil's.

These are medians of six runs, three at a time, which slows them all.

| Variant | Gbit/s | Range |
| --- | --- | --- |
| As it is | 2.86 | 2.40 to 3.18 |
| Flows' windows of at most 128 KiB | 3.19 | 2.78 to 3.54 |
| Chunks of up to 64 KiB | 3.06 | 2.79 to 3.62 |
| Reading 448 KiB at once, not 192 | 2.97 | 2.59 to 3.27 |
| Windows with 2 ms of slack, not 10 | 2.90 | 2.51 to 3.08 |
| Yggdrasil | 3.22 | 2.93 to 3.47 |

None was kept. Small windows keep the queues in the cache, but would hold a flow to 10 Mbit/s on a link of 100 ms. Even they only draw level with Yggdrasil.
The cipher and the kernel take 1.45 of the 2.4 s for a GB, the three copies 0.25, and the rest is spread over the handling of each packet. Yggdrasil handles frames of 64 KiB, and leaves repairs to the kernel's TCP.
The bare forwarder shows that this aim is possible, but only with a larger unit than the packet, and so with another wire format.

## Lone messages

They cost twice what they had in 0.2. Counting showed 1.11 wake-ups for each message against 0.45: every router of 0.2 read a steady stream on a timer of 6 ms, and trains need data that is already waiting.
The benchmark also hid that a message crossed the router once or twice, by the draw of the entry. Now the source gathers a quick succession of small writes, which delays them once and not at every hop.
That gives 0.47 to 0.50 wake-ups, and 39 to 58 µs in place of 88 to 105.

## Memory

We weighed the heap under floods from eight friends towards a stalled link.

| Flood | 0.3.0, MiB | Now | What the limits had missed |
| --- | --- | --- | --- |
| A byte in each flow | 376 | 87 | Each queue took 2 KiB |
| A hello in each | 173 | 50 | The same |
| Last words, and then a close | 291 | 34 | They counted against no friend |
| Opens that are refused, by a friend that reads nothing | 230 | 4 | Each close kept its flow, and the limit was for each link |

The guard of 10,000 blocks keeps about 3 KB for each second leg. [More room for garbage](starved-routers.md) took it from 120 to 138 MiB, on four busy cores.
With that room bounded (7949517), and no map for a guest's only tether (0a718d7), it takes 116 to 118 on 16 cores, where 0.3.0 takes 111 to 116.
Before the second of those changes, on the four cores, the guard took 134 and the owner 128 and 148. Two fifths of the owner's heap were its tethers, each with its own copy of the claim.
