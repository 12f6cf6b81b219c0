# One pacer for all of a router's tunnels

**Problem.** Among 9,000 real routers, the slowest 1% of pages took 2.5 s on shared uplinks, and 1.7 s with an uplink for each link. Each tunnel could send at the whole uplink, so two busy ones overfilled the modem.
Among 9,000 simulated routers that dropped 120,000 packets in 20 s. A tunnel delivers in order and slows down after a loss, so pages waited for other friends' downloads. [Lending rate between tunnels](shared-uplinks.md) had only ended the worst starvation.

## The design

All packets that leave by the uplink count against one pacer, `rate.Line`, in bursts of 4 ms. When it has room, the most urgent tunnel sends, and equals take turns. `flow.Switch.Urgency` alone defines that order.
Routes, requests and pages rank together, so a flood of requests on one tunnel takes only that tunnel's turns. A tunnel that yields keeps one payload in 32. The lending is deleted, and nothing changes on the wire or the disk.

- **The rate** starts at the uplink. It falls when every packet of 60 ms meets a queue, or several tunnels lose packets, and rises while the line is full without either.
- **A tunnel does not slow down for what the line answers for,** which is the queue that the other tunnels met at the same time. Without lending, a tunnel that has once slowed down stays slow for many pages.
- **Under 0.6 of the uplink, or with none known,** the line paces only the tunnels that have met its queue, since two slow friends look like a slow uplink. Another tunnel runs ahead. If it then meets the queue that the rate foretells it joins, and otherwise the rate returns to the uplink.
- **A friend within 2 ms** is in the same home, and is left out. A tunnel by TCP uses the uplink like any other, and leaves a narrowed line when it changes its carrier, since only UDP may have been throttled.

## One home

A router on 10 Mbit/s sends five friends endless downloads, and a sixth a page of 50 KiB every 700 ms. A page needs 43 ms of the line. Each cell has six seeds of 50 pages in virtual time, with the median and the 90th percentile in ms, and the share of the line that arrived.
`tunnel.TestPagesPassDownloadsWhateverTheLineDoes` plays most rows on other seeds. We tuned on these rows, so the meshes below are the fair trial.

| The line | 0.7.0 | Pacer and order alone | As built |
| --- | --- | --- | --- |
| Is as the router was told | 104; 144; 1.00 | 58; 60; 0.98 | 58; 60; 0.99 |
| The router was told 0.8 of it | 120; 230; 0.99 | 64; 72; 0.88 | 62; 62; 0.99 |
| 1.25 | 96; 106; 1.00 | 58; 74; 0.98 | 58; 60; 1.00 |
| A tenth | 444; 458; 1.00 | 58; 94; 0.99 | 58; 96; 1.00 |
| Ten times | 68; 74; 1.00 | 78; 452; 0.99 | 58; 60; 1.00 |
| Nothing | 84; 112; 1.00 | 60; 92; 0.99 | 58; 60; 1.00 |
| Falls to 3 Mbit/s | 872; 5,994; 1.00 | 562; 1,240; 0.99 | 174; 176; 1.00 |
| Falls to 1.2 | 10,408; 22,400; 0.94 | 10,500; 21,570; 0.96 | 428; 454; 0.98 |
| Rises to 30 | 76; 128; 1.00 | 56; 58; 0.33 | 48; 52; **0.94** |
| Also carries a call of 5 Mbit/s | 132; 432; 0.50 | 164; 426; 0.50 | 110; 118; 0.50 |
| Also an upload by TCP, in a modem of 30 ms | 196; 266; 0.71 | 226; 326; 0.70 | 114; 172; 0.67 |
| Of 100 ms | 292; 570; 0.53 | 5,600; 16,056; 0.73 | 168; 296; 0.66 |
| Of 500 ms | 314; 390; 0.29 | 352; 452; 0.34 | **376; 506**; 0.56 |
| Has a modem of 5 ms, and the router was told 1.25 of it | 278; 804; 0.97 | 58; 244; 0.99 | 58; 64; 0.99 |
| The same, told twice | 208; 650; 0.99 | 516; 2,746; 1.01 | 106; 456; **0.95** |
| Has 30 ms of jitter | 114; 134; 0.94 | 82; 102; 0.94 | 84; 102; 0.94 |
| Is a radio that stops for 20 to 300 ms | 176; 572; 0.74 | 184; 916; 0.74 | 148; 560; **0.70** |
| Often, for 10 to 50 ms | 178; 398; 0.76 | 118; 332; 0.77 | 104; 176; **0.70** |
| Mostly briefly | 112; 338; 0.86 | 114; 390; 0.86 | 74; 174; **0.80** |
| Two friends of 1 Mbit/s have the only downloads | 58; 58; 0.26 | 52; 52; 0.26 | 50; 52; 0.25 |
| The same, and the router was told nothing | 52; 54; 0.26 | 54; 54; 0.26 | **232; 238; 0.22** |

Bold figures are the price. Beside an upload that fills a deep modem, the router now takes more of the line than it did. In the last row, the reader's own bursts meet a queue, and so pass for evidence that it shares the slow friends'.

### What failed

| Step | Result |
| --- | --- |
| The prototype never went below 0.6 of the uplink | A test's guard is told 20 Mbit/s and has 2, so the order never applied there, and a crowd's slowest page took 9.0 s. With a line that can narrow it takes 5.6 s, as in 0.7.0 |
| A minute without a faster rate after each cut | One early mistake left 12% of the line idle, and a line that grew was not used. The wait now grows only while cuts find the same rate |
| Tunnels discount the shared queue, with no other change | 90% of pages took up to 8 to 14 s in five rows. The line took its own queue for somebody else's, and then nobody slowed down. Heavy loss now ends that tolerance |
| Discount what any one other tunnel met | Two slow friends excused each other, and were sent 1.3 to 1.5 times their rates. It is now the least of all others |
| A tunnel joins a narrowed line whenever it meets a queue | A page's own burst made it join two slow friends |
| Only the tunnels of the last trial stay paced after a deep cut | The others burst at their own rates, and beside an upload the line fell to 0.5 Mbit/s |
| Ignore losses after a holdup | Heavy loss looks like a holdup, and 90% of pages took up to 21 s |

## Meshes

Each pair differs only in this change, and each cell is one run on a fresh seed. The first row has the first form that was committed, 1795253b. The next and the two of 250 routers had all but the last small change, to the tolerance of jitter.

    wick-lab generate e.json.gz --demand even --routers 1000 --seed SEED --duration 24s --deadline 20s
    wick-lab sim e.json.gz --out out --seed SEED --shared-uplinks --unknown-uplinks --off-grade --age foreseen --warmup 25s --observe=false

| Simulated | Pages: median; 99%; 99.9%, ms | Bytes delivered, % | Packets that overflowed | Processor µs a packet |
| --- | --- | --- | --- | --- |
| 1,000 routers, seed 601 | 1,042; 1,824; 2,476, and now **900; 1,141; 1,252** | 74.7, and now 80.6 | 34,823, and now 0 | 17.6, and now 17.7 |
| 602 | 1,057; 1,962; 4,040, and now **887; 1,136; 1,386** | 69.6, and now 73.8 | 36,791, and now 11 | 18.1, and now 18.6 |
| 603 | 1,030; 1,910; 3,727, and now **907; 1,149; 1,326** | 80.6, and now 82.4 | 35,770, and now 30 | 16.6, and now 17.3 |
| 250 for 30 s, 611, `--spikes 30` | 932; 1,497; 1,928, and now 883; 1,256; 1,507 | 100 | 10,253, and now 0 | 17.7, and now 19.0 |
| 250 for 30 s, 612, `--ailing 5 --ailing-at 1s` | 967; 14,065; 17,853, and now 914; 13,811; never | 99.4, and now 100 | 11,776, and now 10,234 | 21.2, and now 21.3 |

One page of 548 failed among the ailing routers, where none had. With spikes, one link was given up by both ends, where none had been. No other page failed.

Twenty real routers played `generate --demand even --routers 20 --load 5 --duration 30s --deadline 10s` with `run --shared-uplinks --unknown-uplinks --settle 5s`, the two builds in turn. Other work kept their four cores over 90% busy. No page failed.

| Seed | Pages: median; 99%, ms | Bytes delivered, % | Packets that overflowed | Routers' µs a packet |
| --- | --- | --- | --- | --- |
| 621 | 710; 2,182, and now **513; 832** | 60, and now 77 | 14,637, and now 0 | 58, and now 66 |
| 622 | 873; 3,405, and now **632; 1,253** | 42, and now 49 | 20,527, and now 0 | 74, and now 66 |
| 623 | 843; 2,683, and now **665; 1,251** | 47, and now 45 | 9,981, and now 5 | 61, and now 66 |

**Processor time was meant not to rise, and it has risen a little:** by 1 to 4% a packet among 1,000 simulated routers, and by 2% in the mean of the real runs, whose spread is far larger.
In a profile, choosing whose turn it is takes 0.6%. We suspect that the rest is the wake-ups of shorter bursts, and have not tried longer ones.

Forty real routers met floods, by `wick-lab hostile --real`, which gave each link an uplink of its own. The two builds ran side by side on those busy cores, so the figures show only that neither is far worse.

| Of 148 pages: failed; 99%, s | None | Flows | Hellos | Handshakes | Blocks |
| --- | --- | --- | --- | --- | --- |
| Before | 0; 1.4 | 0; 1.5 | 1; 9.3 | 0; 3.8 | 31; never |
| Now | 0; 1.4 | 0; 1.4 | 1; 8.9 | 1; 6.7 | 20; never |

## What a friend can notice

A visitor can fill a site's leg whenever it likes. `tunnel.TestAFriendCannotTellThatTheLineIsFull` has real tunnels, and a router that also relays others' pages. Chance picks one of two spells of 2 s in which its line is filled, and a friend must say which. We ran it with 200 pairs of spells.

| The friend watches | 0.7.0: right, % | Now | With a fixed fifth of the line for each friend, in 100 pairs |
| --- | --- | --- | --- |
| Its round trips | 96 | 99 | 86 |
| Its pages | 100 | 78 | 26 |
| Its download | 100 | 100 | 29, and 28 if the line is never filled |

If the line is never filled, the first two columns have 45 to 57%. A tie counts as wrong. So **the leak was there in full, and still is.** The pacer shortens the modem's queue, but a few milliseconds are enough.
Fixed shares leave a leg a fifth of its line, and round trips still told, so we did not keep them. They were one line, which capped each tunnel's rate.

The analysis `traffic-full-line` is told each leg's width, and its first narrowest router if that has an observer for a friend. That router's line can be filled unless it has 100 Mbit/s or more.
In study F, with one seed and ideal links, observers named 5.7% of owners by timing, 7.1% with the width, and **12.2%** with the full line (11.0 to 13.5). For observers' friends those were 24, 25 and 43%.
A model of the best possible guess gives 18% among 9,000 routers. Neither depends on the pacer, so [the bug](bugs/friend-notices-a-full-line.md) is open.

## What is left

- We did not measure ranking requests with pages by itself, nor meshes with an uplink for each link.
- A friend in the same home whose least round trip is over 2 ms is paced as if it used the uplink, until the rate has risen.
- Nobody has followed a full line through a whole mesh with real tunnels, where other traffic fills lines too.
