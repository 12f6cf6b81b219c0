# Trains: one wake-up for many packets

**Problem.** Routers spent 850 processor-seconds on each delivered GB. In a profile of 70 routers at Lanternwick's packet rate, 34% was going to sleep and waking,
21% was socket calls, and 3% was the cipher. The rest was spread thinly over code that ran with cold caches.

**Roofline.** A bare Go forwarder pays 23 to 37 µs for a lone packet, 15 with four in each wake-up, and 8 with ten. A GB crosses 18.4 links as 13 million packets.
With ten packets in each wake-up, and the fewest acknowledgements, that is about 200 s. So the cost is wake-ups, and faster code would gain little.

[Napping](patient-packets.md) read downloads on a timer of 6 ms. It gathered 2.7 packets for each wake-up, since heartbeats, acknowledgements, pages and the timer itself all still woke the router.

**Choice** (d8b06d4). The sender knows whether more is about to follow, so it decides when its friend wakes, and the receiver needs no timer.
Only the last packet of a train wakes it. Heartbeats and routine acknowledgements never do.

## How long a payload may wait

These are simulations of 300 routers at 1.5 times Lanternwick's load, without padding, with seeds 2 and 3. Pages still had their second copy.

| Leeway of pages and of downloads, ms | Wake-ups a second for each router | Pages, median, ms | Pages, slowest 1%, ms | 1 MiB, median, ms |
| --- | --- | --- | --- | --- |
| Before trains | not counted | 481, 479 | 703, 685 | 1,652, 1,608 |
| 0 and 0 | 309, 325 | 478, 477 | 698, 696 | 1,651, 1,597 |
| 1.5 and 12 | 122, 130 | 485, 485 | 715, 705 | 1,670, 1,641 |
| 3 and 16 | 109, 107 | 490, 493 | 711, 715 | 1,846, 1,666 |

Once the copies were gone, seed 2 gave 92 wake-ups with 1.5 and 12. Treating an announced download as one from its first byte gave 86, and 2.5 ms for pages gave 81, for 6 ms more at the median.
That is three packets on a line of 10 Mbit/s, and was kept (ae16842). Altogether a page pays about 13 ms.

With padding, one seed showed pages 20 ms slower even with no leeway at all. The draws of guards differ from build to build, so only runs without padding can show a few milliseconds.

## Each change alone, with real routers

Builds ran side by side on 32 cores, three times.

| Change | Routers | Processor time | Pages, median |
| --- | --- | --- | --- |
| Trains of 1.5 and 12 ms (d8b06d4) | 150 | −18, −17, −19% | +6, +28, −2 ms |
| Pages' leeway from 1.5 to 2.5 ms | 70 | 0, −2, −2% | within the noise |
| Raw calls on local TCP sockets, which leave Go's monitor thread asleep (34744e2) | 70 | −14, −12, −6% | within the noise |

Two equal builds differed by up to 5%, and the host was contended in the first two runs of the last two rows.

## What the first trial lacked

- **A train must stay whole.** A router that wakes halfway would forward half, and every later hop would wake twice. The trial parked flows in the switch, with a timeout.
  Now the tunnel holds the payloads until the train's end, in the ring that it already had for packets out of order. That also covers junctions and local programs, and needs no timer:
  if the end is lost, the sender's usual repeat brings it.
- **The kernel joins datagrams.** A waking packet behind a small patient one would have waited unread. So a patient packet's first byte gives its size, and the steering program wakes the router for anything longer.
- **Junk could fill the quiet socket** and push out heartbeats. The program now sends a random share to the waking socket, eight for each bufferful.
- **A sender with a full window waits for an acknowledgement that wakes nobody.** With 100 ms of jitter it used 45% of its line. We first blamed the rarer acknowledgements, wrongly. It now looks every 2 ms.
- **The kernel's stamps are of the wall clock.** With waits of 250 ms left out of round trips, a clock that was set would have spoiled a link's least delay for good. Stamps are ignored after a jump.

## What gained nothing

Each is from runs side by side of 70 routers.

| Tried | Processor time |
| --- | --- |
| Downloads' leeway of 20 ms | −3, −4, −6%, which is not worth the slower 1 MiB fetches above |
| Moving the alarm at every change | −1, −1, +5%. Only 1.5 of 115 wake-ups a second are needless rings |
| `GOGC=100` | −3, −4, −3%, for more memory |
| The program's text on huge pages | 0%, one run |
| A profile-guided build | +3% in all and −7% for each packet, one run |
| Timer slack of 0.5 ms, to slow the monitor thread | Its share of an overloaded core stayed at 5.5% |

The lab asks each router for its status once a second. Asking every 10 s saved 5 to 12%, so that much of the measured cost is the measuring.

## What is left

A router that sent 436 packets a second woke 115 times: 34 for downloads, 28 for pages, 23 for hellos, session acknowledgements and closes, 12 for padding and other tasks,
11 for pacing, 5 to see that a last packet had arrived, and 4 for its tick. Pages and hellos cannot wait, and longer bursts would stand in their way.

**The aim of 425 s is missed.** With 9,000 routers, b26f024 took 580 s: 555 before the churn and 615 during it. Machines differed from 19 to 43 µs a packet, whatever their stolen time.
Its profile was as flat as the small ones: 18% sleeping and waking, 25% socket calls, and 7% ciphers. Longer trains would gain about 5% more, and were left out because their bursts delay pages.

## Does the daemon make pages slow?

Real routers' slowest 1% had been 300 ms above the simulator's. In that full-size run, the lab blamed 283 ms of a page near the 99th percentile on late and stalled machines, and left 9 ms unexplained.

| Suspect | Finding |
| --- | --- |
| The sync of the early mark | 2.8 ms at the median and 8.6 at worst, of 200. Only the first visitor after 20 to 40 s of quiet waits for it. Writing in place takes 0.8 ms, which did not justify a second way to write files |
| Looking at all doors while routes change | Under 4% of a simulation with 600 doors and nine times the churn |
| Garbage collection | 1.5% of the routers' time at full size |

## Transit

A saturated transit router spent 27% on AES-GCM, 25% in the kernel, and about 30% on copies and pools that miss the cache. Its queues hold megabytes, since a flow's window is four round trips' worth.
1.2 times Yggdrasil's rate needs about 1.9 s/GB, and the cipher and the kernel alone take 1.6 of today's 3.0.

| Tried | Result |
| --- | --- |
| No copy of a train whose end has already been read (a663720) | `receiveData` and `deliverHeld` had 4.5% of the profile, and left its first 14 lines. The rate did not change beyond the noise. Kept |
| Queues in chunks of 16 KiB | 2.9 and 3.2 s/GB, against 3.3 twice, with repeats that differ by a tenth. Each short queue would take eight times the memory. Not kept |
| AES-128 in place of AES-256 | 0.85 against 0.98 µs to seal and open a packet, or 3% of the whole. It is not Noise's cipher. Not built |

## Thirty routers on one core

A finished page cost about 4 ms, where 400 a second allow 2.5. It crosses links as about 430 packets. Tunnels and flows took 35%, local connections and their goroutines about 25%,
the setting up of sessions with its key operations about 17%, and Go's monitor thread 5%. No single function had over 7%.

- **A stricter admission gains nothing.** With answers counted as late from 1,000, 500 and 250 ms, the routers finished 156 and 128, 129 and 103, and 127 and 138 pages a second, on a very busy machine.
- **A block's window cannot replace the admission.** Without it (ac73040) they finished 23 and 13 pages a second, and lost 60 and 102 tunnels. Beside them, a build with it finished 136 and 144, and lost 0 and 10.
  Each reader has a least window for each of 30 blocks, and none of those sees the processor. It came back in e32dd84.

## Memory

The limits on queued bytes were for each friend: 24 MiB from it, and 128 MiB for it. With 40 MiB for all friends together (b564672), the ring's largest gate took 135 MiB.
It had 42 to 50 before the second cut, and grew for 30 s after it. That fits 100,000 flows, full queues and 20% of garbage, though no heap profile was taken.
So the queues now get 32 MiB, and a large heap 8% of garbage (345e928). Packing a flow's 416 bytes would save about 8% of them, and was not done.

Halving the tunnels' common budget for early payloads let one friend use all of it. A test caught that, and it was put back.
