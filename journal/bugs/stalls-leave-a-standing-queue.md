# stalls-leave-a-standing-queue

State: open. Rank 3. Harm: availability.

If a line or a machine stalls just as readers begin to fill its uplink, a call on that line can be delayed by about 100 ms, in place of 13, after the stalls have ended.

**Found by.** The fault script of a full uplink, by a model. On starved cores it failed in 4 runs of 49, and on release 0.5.0 in 1 of 48.

**Cause.** `rate.tolerance` takes the tunnel's own queue for somebody else's, and then allows for it for a minute. With stalls of 10 to 100 ms in the first 4 s, 1 of 12 runs failed, and 2 of 12 on 0.5.0. A trace showed that those three had learned such a delay, and that no other had.
In each, the third cut had only just brought the rate down to the line's. `review` compares the fourth with the rate before the third, and so finds that cutting is futile.

**Tried and failed.** Comparing with the rate after the third cut passes the tunnel's tests. But the one seed of 400 that shows the bug in simulation still did, so there is a second way to it. The change was left out, since its price on starved routers was not measured.

**Test.** `tunnel.TestSpikesThatHaveEndedLeaveNoQueue`, which is expected to fail.
