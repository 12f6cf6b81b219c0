# A cushion on lines that hold packets

[The rule for holdups](holdups.md) left two things. On a line of 50 Mbit/s that holds packets twice a second, 60 MiB took 12.2 to 12.4 s, against 11.2 to 11.5 by plain TCP, and so was once over the aim of 1.1 times.
And on a simulated line of 25 Mbit/s with eight holds a second, packets waited 55 ms at the median, which is longer than any of the holds.

## The long queue

A tunnel *tolerates* a delay that its own pauses do not remove, since that is jitter or somebody else's queue. Four pauses in a row were enough. On that line each of the four had met a new hold.
The tunnel then tolerated 74 ms for a minute, and filled them itself. It now takes nine pauses, which gave 27 ms.

## The time that TCP gained

We had written that the rest was not ours to gain. That was wrong. The line in that test goes on with the packets that it has, as a modem does behind Wi-Fi. TCP keeps its buffer full, and so loses little of a hold. We kept 12 ms there.

So a tunnel now tolerates up to 20 ms on a line that has held packets three times in 3 s. A call on such a line is already delayed by as much. Lines under 5 Mbit/s get none, as their last few packets are such a queue.

| | Before | With the cushion |
| --- | --- | --- |
| Simulated with that test's holds: 60 MiB, six seeds | 11.8 to 12.0 s | 11.56 to 11.63 s |
| The same: median queue | 12 to 15 ms | 23 to 28 ms |
| Eight holds a second: median queue | 55 ms; 27 with nine pauses | 30 to 38 ms in 12 seeds |
| Real routers on a busy host: 60 MiB, and plain TCP | 12.3, 12.3, 12.7 s; 11.5 to 11.7 | 11.8 to 12.3 s in eight runs; 11.4 to 11.6 |
| A call beside a full uplink that holds nothing | 13 ms | 12 ms |

## What failed

Each figure is the least share of a line that was used in 12 seeds, with jitter of 30, 50 and 100 ms. Before, it was 95, 93 and 85%, and now it is 96, 95 and 84%.

| Try | Result |
| --- | --- |
| A cushion that lasts only while holdups are seen | It hid jitter's holdups, ran out, and the rate was cut: 80, 87 and 76% |
| Any one quick packet starts the count of pauses again | With the cushion, nine in a row seldom came: 53% at 100 ms. It now takes a whole calm trial |
| Any three steps of delay earn the cushion | An uplink that is set ten times too high makes such steps. There must now be a calm trial between them |
| Only holds of over 28 ms earn it | It gained 0.1 s, since most holds are shorter |

**Left.** A tunnel whose first transfer meets a line with a tenth of the configured uplink loses about 2 s of that line's data, and pages wait while it is sent again. That is as in 0.3.0.
It put the slowest 1% of `full-bridge-60` at 1.1 s on one seed of three, all in the first 3 s. Starting downloads slowly, and not pages, should mend it, but was not tried.
