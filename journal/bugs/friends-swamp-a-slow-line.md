# friends-swamp-a-slow-line

State: open. Rank 2. Harm: crash or hang.

When many friends all send at once into a slow line, one of their tunnels can go down for a moment. It takes a line of 64 to 128 kbit/s whose buffer holds only a few packets.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** We played 18 simulated lines for two minutes each: 64 to 1,000 kbit/s, with 3 to 16 friends and buffers of 0.1 to 3 s. A tunnel went down on every one, mostly within 10 s. Their tunnels also count as lossy.

**Cause.** A tunnel never sent under 64 kbit/s, so together they kept the buffer overflowing. One friend's packets were then all lost for longer than a tunnel may be silent. Pings and repeated packets, which were not paced, added to the load.

**Tried and failed.** Each row adds to the one before. None was kept. A lower least rate would also let any download on the member's line starve the tunnels, and five seconds of patience would slow every repair.

| Change | Lines of 18 on which a tunnel went down |
| --- | --- |
| None | 18 |
| A silence of 5 s is always allowed | 11 |
| Pings are at least 0.5 s apart | 13 |
| The least rate is 4 kbit/s | 14 |
| Repeats of a burst's last packet are paced | 12 |
| The window is one second's worth | 11 |

We then had the receiver [give its friends shares](../shares.md). No tunnel went down in the 45 simulated cases with 16 kbit/s or more for each friend, and 5 of the 18 with 8 kbit/s lost one.
But pages took two to five times as long on a full line of 256 kbit/s or less, and [up to a minute after a slow spell](shares-outlast-a-slow-spell.md). That was worse than this bug, so shares were undone.
Real routers that each sent a large file for a minute showed the bug only mildly, in one run for each row.

| Line | Polls at which a tunnel was down: without shares | With them |
| --- | --- | --- |
| 256 kbit/s, 8 friends, a buffer of 0.5 s | 3 of 272 | 0 of 273 |
| 1 Mbit/s, 16 friends, 0.1 s | 0 of 273 | 0 of 273 |

**Fix.** For the most part: [the senders back off together, and patience follows the whole line](../crowded-lines.md). In 90 simulated cases of two minutes, tunnels went down 36 times, against 2,609.
14 of the cases still have one, against all 90.

In each that was traced, the receiver gave up on a friend whose every packet had been dropped, mostly before the others had backed off. Now, when two friends lose three packets in a row within a second, a router allows a silence of 5 s.
In a new set of 90 such cases, that leaves 3 in place of 13, all at 64 kbit/s with a buffer of 0.1 s. Counting runs of two packets left 4.

A harder set has nine lines of 64 to 256 kbit/s with 2 to 16 friends, of which eight have a buffer of 0.1 s. Each was played with 32 seeds.

| An overflow is remembered for | It explains a silence of | Cases of 288 in which a tunnel went down |
| --- | --- | --- |
| 1 s | 5 s | 72 |
| 1 s | 10 s | 39 |
| 30 s | 5 s | 56 |
| 30 s | 10 s | 22 |
| **30 s** | **10 s while it lasts, and 5 s afterwards** | **23** |
| 60 s, and one friend's losses count as one | 10 s | 5 |

The last row was not kept, since one lossy link would then keep every dead friend up for 10 s. It does not end the bug either. In what is left, a friend is locked out before any loss can be seen, or the slow router's own answers are lost.

**Cost.** A friend that dies while the line overflows is given up after 10 s, and in the next 30 s after 5 s, in place of 0.9. Routes leave it as soon as before.

**Test.** `tunnel.TestFriendsWhoAllSendIntoASlowLineStayUp` plays five lines, which must pass. `tunnel.TestFriendsWhoSendIntoASlowLineStayUpWhateverTheDraws` plays sixteen friends at 1 Mbit/s, and three at 64 kbit/s. `tunnel.TestFriendsStayUpBehindABufferOfOnePacket` plays two, and is expected to fail.
