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
