# friends-swamp-a-slow-line

State: open. Rank 2. Harm: crash or hang.

When many friends all send at once into a slow line, they take one another's tunnels down. It takes three friends at 64 kbit/s, eight at 256 kbit/s, or sixteen at 1 Mbit/s.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** We played 18 simulated lines for two minutes each: 64 to 1,000 kbit/s, with 3 to 16 friends and buffers of 0.1 to 3 s. A tunnel went down on every one, mostly within 10 s. Their tunnels also count as lossy.

**Cause.** A tunnel never sends under 64 kbit/s, so together they keep the buffer overflowing. One friend's packets are then all lost for longer than a tunnel may be silent. Pings and repeated packets, which are not paced, add to the load.

**Tried and failed.** Each row adds to the one before. None was kept. A lower least rate would also let any download on the member's line starve the tunnels, and five seconds of patience would slow every repair.

| Change | Lines of 18 on which a tunnel went down |
| --- | --- |
| None | 18 |
| A silence of 5 s is always allowed | 11 |
| Pings are at least 0.5 s apart | 13 |
| The least rate is 4 kbit/s | 14 |
| Repeats of a burst's last packet are paced | 12 |
| The window is one second's worth | 11 |

**What to try.** Only the receiver knows that its own friends fill its line. It would have to tell them their shares, in a way that does not tell how many are busy.

**Test.** `tunnel.TestFriendsWhoAllSendIntoASlowLineStayUp`, which is expected to fail.
