# A router measures its uplink

**Problem.** `uplink_mbit` is unset by default, and the lab had always set it. [Without it](members-homes.md), `even` on shared uplinks delivered 54% of its bytes, against 76%.

The setting did three things, and a router without it had none of them.

| Use | Without a setting |
| --- | --- |
| Doors open on lines of 50 Mbit/s | A quarter of all routers with five friends opened one, and half of those have 10 Mbit/s or less. Each door carries about ten routers' traffic |
| Narrow links cost more, and a router takes the wider of two guards | Every line counted as 20 Mbit/s |
| A tunnel starts at the line's rate, and returns to it | It started at 20 Mbit/s, and stayed where its last cut had left it |

Ideal links have no pacing, so the first two caused the whole of that loss. We did not separate them, since one mend serves both.

## Options

| Option | Verdict |
| --- | --- |
| The rate that traffic has reached | A visitor chooses the traffic, so it could move a site's routes and watch the metrics. Not tried |
| The pair of packets that tunnels already sent | A packet takes 1.2 ms on 10 Mbit/s, and the lab's jitter is up to 6 ms. It served only to find lines under 5 Mbit/s, and is gone |
| Volleys, timed by their acknowledgements | A friend that reads a volley in one batch acknowledges it once. Not built |
| **Volleys, timed by the friend** | Chosen. They have 1, 5, 25 and at most 100 packets, and stop growing once they take 15 ms |
| Asking at `wick init` | It already takes `--uplink`, but a default must be right by itself |

A volley leaves back to back, so other traffic can only be ahead of it or behind it. A line that shares itself out among tunnels would mix them, so the router's other tunnels pause.
A visitor could still lower one result by filling that friend's downlink at that moment. It would have to do so at all but one of up to four friends, just as the router comes online, and by more than a grade.

A fast line sends each of four friends 200 kB, at most once an hour and only after all its tunnels were down. A line of 10 Mbit/s sends each about 70 kB.

## Results

Among 300 routers with simulated tunnels and shared uplinks, all 300 found their true grade within 6 s of a cold start. No door opened on a line under 25 Mbit/s.

| `even`, seed 1, shared uplinks, one run each | Pages failed, of 5,007 | 1 MiB, of 727 | 5 MiB, of 116 | Bytes delivered |
| --- | --- | --- | --- | --- |
| 0.6.0, untold, ideal links | 221 | 259 | 90 | 54% |
| 0.6.0, told, ideal links | 0 | 75 | 59 | 76% |
| 0.6.0, told, simulated tunnels | 2 | 88 | 48 | 79% |
| Measured, simulated tunnels, with no use for pacing | 73 | 102 | 66 | 72% |

Nearly all of those 73 pages crossed one overloaded router of 10 Mbit/s. An ideal link measures rightly by definition, so with those a told and an untold mesh now differ only in their fastest lines.

Pacing was then tried by itself, on `even` with 200 routers at 2.5 times the load, seed 4 and simulated tunnels.

| Routers | Median; 99% of pages, s | Bytes delivered |
| --- | --- | --- |
| Told | 1.29; 6.0 | 75% |
| Measured, for routes and doors | 1.46; 8.8 | 82% |
| **Measured, for pacing too** | 1.31; 7.2 | 80% |

So a tunnel that is made when the router has a measure starts from it. That is every tunnel, from the router's second start on.

**Wrong at first.** Legs reached a restarted door before its first measure had ended, and were told that a thin line was wide. Such legs are now broken once, and gauge it again.

## Limits

- A line whose shaper lets 150 kB pass at full speed is measured too high. The member can set `uplink_mbit`.
- Lines above 160 Mbit/s all count as that.
- On TCP and on thrifty tunnels only lines under about 4 Mbit/s are found. A friend within 2 ms is not asked. A router with no other friends stays unknown, and behaves as before.
- No real home line has been measured.
