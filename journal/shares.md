# Shares of a slow line

**Gone.** They slowed pages more than they helped.

A tunnel never slows below 64 kbit/s, because any download on the same line would otherwise starve it. [Enough friends then swamp a slow line](bugs/friends-swamp-a-slow-line.md).

## At the sender alone

Each row adds to the one before. None was kept.

| Change | Lines of 18 on which a tunnel went down |
| --- | --- |
| None | 18 |
| A silence of 5 s is always allowed | 11 |
| Pings are at least 0.5 s apart | 13 |
| The least rate is 4 kbit/s | 14 |
| Repeats of a burst's last packet are paced | 12 |
| The window is one second's worth | 11 |

## At the receiver

Only the receiver sees all that comes in, so it tells its friends their shares: at first half of the line, divided by their number. A share grows by 2% a second, or by 25% while the line is less than half used, and ends at 128 kbit/s. The hard part is to know a full line from a lossy or stalling one, where shares would only do harm.
A full line never pauses, so each packet comes as long after the last as its size needs. Packets that are lost at random do not.

The 21 lines have 64 to 2,000 kbit/s, 3 to 32 friends, and buffers of 0.1, 0.5 or 3 s. All friends send for two minutes. Each row changes the one before.

| Rule | Lines of 21 on which a tunnel went down | The slowest friend's part of an even share, at worst |
| --- | --- | --- |
| Shares when 30% of packets are missed. Senders that take their path for fast ignore them | 13 | 0 |
| Shares when arrivals are even and several friends are missed. Every sender obeys | 0 | 0 |
| The oldest lost payload goes first, and the gaps between payloads vary | 2 | 0.73 |

The last rule was then played in three forms of each line: as before, with unequal delays and jitter, and also with an uplink of half the rate.

| Evidence needed | Cases of 63 in which a tunnel went down | Shares on a fast line that loses packets |
| --- | --- | --- |
| 12 payloads | 5 | After 55 s, in the one case tried |
| **24 payloads** | **5** | **1 of 30 cases of three minutes** |

All those cases have 8 kbit/s for each friend. The fast line lost 5 to 34% of its packets, while two to six friends each sent a steady 64 kbit/s, which is what looks most like a full line. The mistake came at 30%. Such shares grow until they end.

Two small payloads are often evenly spaced by chance. When two friends died amid such chatter, their tunnels stayed up for 5 s in 4 of 40 trials. So a silence now counts only beside two full packets' worth, or on a line that was just swamped.
That made it 0 of 40, and left the 5 of 63 as they were. Asking for five payloads also gave 0 of 40, but 14 of 63.

## What it costs

A share is the same for every friend, busy or not, so a few busy ones leave much of the line unused. Random loss also makes a line look swamped sooner. These are simulated lines with eight friends and a buffer of 0.5 s, for two minutes each.
Each cell has the kbit/s delivered and the times that a tunnel went down, before and after. One busy friend never got a share.

| Line, and its loss | 2 busy friends | 4 | 8 |
| --- | --- | --- | --- |
| 128 kbit/s, 2% | 105, 19; 63, 0 | 104, 33; 76, 0 | 88, 29; 87, 0 |
| 128 kbit/s, 5% | 100, 3; 57, 0 | 104, 11; 62, 0 | 99, 27; 72, 0 |
| 256 kbit/s, 2% | 219, 1; 141, 0 | 210, 29; 151, 0 | 201, 15; 183, 0 |
| 256 kbit/s, 5% | 220, 4; 95, 0 | 213, 25; 137, 0 | 217, 14; 158, 0 |

An independent test with real routers, by a model, had four sites read at once over such lines. Its runs varied widely. At 128 kbit/s and 2% their median was 37 kbit/s, against 55 before. At 256 kbit/s and 5% two runs gave 20 and 128, against 142 and 185.
We repeated that test, for 45 s a run. These are the kbit/s of pages in every run.

| Build | 128 kbit/s, 2% loss | 256 kbit/s, 5% |
| --- | --- | --- |
| Before | 92, 83, 68 | 201, 119, 166 |
| **With shares** | **55, 17, 24** | **42, 130, 140** |
| The line is divided among those who send, not all friends | 31, 14, 24, 18 | 103, 48, 79, 13 |
| Shares need a third of packets to be lost | 22, 56, 27, 51 | 160, 95, 21, 41 |
| No shares, but the patience and the fewer pings | 75, 73, 76 | 159, 48, 33 |

So on such a line pages can take two to five times as long, although it carries about three quarters of what it did. We suppose that the rest is readers' retries, and did not trace it.
Without shares, tunnels went down again on 8 of the test's 15 lines. None of the three changes was kept. Left to try: give shares only once a friend has been silent for seconds and come back.

## Undone

Shares also [outlasted a slow spell](bugs/shares-outlast-a-slow-spell.md) by up to a minute. The two costs were worse than the bug, so everything in this entry was removed before any release had it.
Sending the oldest lost payload first went too, since it had never been measured by itself.
