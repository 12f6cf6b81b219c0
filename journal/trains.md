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
