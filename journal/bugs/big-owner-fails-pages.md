# big-owner-fails-pages

State: open. Rank 1. Harm: availability.

Among 9,000 real routers, 359 and 818 of the 2,237 pages of one owner of 300 sites failed around its outage in two runs.

**Found by.** One run of 0.7.0 on 9,000 real routers, with the default settings, tolls and shared uplinks. The 80 machines lost 13 to 18% of their time to their hosts, and most were saturated at some moment, so the waits partly describe the lab. No request was misdelivered, and no claim was lost.

**How it showed.** The owner had 50 Mbit/s and was asked for 12, but links of 25 Mbit/s near its guard were full. Pages still failed when they were asked for 30 s after its return, and 1,018 of its 1,041 slowest met a reset. Other owners lost 23 of 133,794 pages. Release 0.5.0, with an uplink for each link, had lost one.

In another run, 30% of the routers lost power and some came back with old or empty disks. There 1,163 of 79,113 pages failed, of which 1,070 were one such owner's.

[A later run](../full-size-0.8.md#9000-real-routers), with the one pacer and the new rules for full legs, lost 818. The owner had drawn a first hop of 10 Mbit/s, and finished 12 pages a second of the 30 that were asked for. Other owners lost none.

**Cause.** The pages need 17 Mbit/s with their filler, and have [one leg](crowd-exceeds-one-leg.md), so a router of 10 Mbit/s on it can pass 17 a second at most. [The backlog](big-owner-backlog.md) adds to that, and on the empty disk so did [the search for keys](keyless-owner-floods-its-own-leg.md), which has been fixed.

The gap between 12 and 17 is not waste at the holder. **The guard's answers to the readers' entries often cross the narrow router a second time,** on the same uplink.
We simulated the 96 routers around that owner, with its seven friends on 10 Mbit/s, all other lines on 50 or more, and nobody reading anything else. Each cell is the pages finished in a second, over a minute in which 30 were asked for, on one seed.

| Lines | Pages a second |
| --- | --- |
| An uplink for each link | 17.3 |
| The same, without the bound on unbegun pages | 17.2 |
| Shared uplinks, which the routers were told | 13.8 |
| Shared and measured, on three seeds | 8.6; 12.6; 7.7 |
| The first of those, without the bound on unbegun pages | 9.0 |
| Shared and measured, and a guard does not answer by the link that its guest came by | 10.5; 11.1; 8.5 |
| Shared and measured, with tolls | 16.1; 15.2; 13.0 |

In the run with 8.6, the narrow router sent 9.8 Mbit/s. Of that, 4.9 to 6.2 went towards the guard, 3.0 to 4.3 were answers on their way from it, and 0.6 went to the owner. So its line was full, and the pacer lost nothing.
At full size other owners' pages shared such a line too. We could not measure their part.

**Tried and failed.** Taking the bound on unbegun pages away changed nothing. Keeping the guard from answering by its guest's link gained on two seeds and lost on the third, since the narrow router need not be the guard's friend. It would also let a route show where a leg comes from, so it was not kept.

**Wrong guess.** Since the loss came only with shared uplinks, we first blamed the narrow router's pacer.

**What is left.** A wider leg, which [names more owners](../wide-leg.md), or a depot. Both are the member's choice.

**Test.** `node.TestABigOwnerBehindANarrowFirstHopServesEveryPage` demands 80% of what the leg carries, and is then expected to fail. It has an uplink for each link, so no test shows the second crossing.
