# friends-swamp-a-slow-line

State: open. Rank 3. Harm: availability.

When all friends send at once into a line that has under 16 kbit/s for each of them, a tunnel can go down. Friends who run 0.3.1 can also swamp a faster line, such as 256 kbit/s among eight. On a full line of 256 kbit/s or less, the shares that keep tunnels up can make pages take two to five times as long as with 0.3.1.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** We played 18 simulated lines for two minutes each: 64 to 1,000 kbit/s, with 3 to 16 friends and buffers of 0.1 to 3 s. A tunnel went down on every one, mostly within 10 s. Their tunnels also counted as lossy.

**Cause.** A tunnel never sent under 64 kbit/s, so together they kept the buffer overflowing. One friend's packets were then all lost for longer than a tunnel may be silent, and the pings and hellos that this set off added to the load.
A payload that was lost again also went to the back of the queue, so a friend could send for minutes and deliver nothing.

**Fix.** In part. The receiver [gives its friends shares](../shares.md), and is patient and quiet until they take effect. The oldest lost payload goes first.
Of 63 simulated cases, no tunnel went down in the 45 with 16 kbit/s or more for each friend. Five of the 18 with 8 kbit/s still lost one. There heartbeats alone take a quarter of the line, or half of a slower uplink.

**Tried and failed.** [Five changes at the sender alone, and two other ways to tell a swamped line](../shares.md).

**Elsewhere.** Some links still count as lossy for 5 to 25 s, before the shares begin, on lines of 256 kbit/s or less. A line that another program also fills gets no shares, since it does not look full to the router.

**Cost.** While shares last, pages get a half to four fifths of the line, and [less where few friends are busy or the line loses packets](../shares.md#what-it-costs). A friend who dies then is noticed after 5 s.

**Test.** `tunnel.TestFriendsWhoAllSendIntoASlowLineStayUp`, `TestSharesEndWithTheLoad` and `TestALineThatIsNotFullGivesNoShares`. `tunnel.TestFriendsWhoAllSendStayUpThoughTheUplinkHasLittleRoomForAnswers` shows what is left, and is expected to fail.
We also had real routers send a large file each for a minute, once for each row.

| Line | Polls at which a tunnel was down: before | After |
| --- | --- | --- |
| 256 kbit/s, 8 friends, a buffer of 0.5 s | 3 of 272 | 0 of 273 |
| 1 Mbit/s, 16 friends, 0.1 s | 0 of 273 | 0 of 273 |
