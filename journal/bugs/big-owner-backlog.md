# big-owner-backlog

State: open. Rank 3. Harm: availability.

After a busy site comes back from an outage or a crowd has left it, some of its readers wait for over 30 s more, if its path has little room to spare.

**Found by.** [A run of 9,000 routers](../full-size-0.5.md), in which the slowest 1% of one owner's pages took 55.8 s after its return.

**Cause.** The pages that waited through the outage share [one leg](crowd-exceeds-one-leg.md) with the new ones. A leg that is nine tenths full needs nine times the outage to work them off, in any order.
After [a crowd on a line of 2 Mbit/s](site-stays-full-after-a-crowd.md), the slowest request made 30 s or more later took 24 to 66 s in four runs.

**Fix.** In part: [new pages are soon quick](../full-legs.md) if they fit the leg with room to spare, whatever the backlog. Readers who find no place at the holder are now [told that it is overloaded](crowd-and-kill-take-50s.md). Those who have one are [told so after a minute](full-site-keeps-visitors-waiting.md).
A [depot](../depot.md) takes repeated answers off the leg. With depots, 99% of pages took [2.9 to 9.7 s across a split](../one-machine-0.7.md#busy-sites-in-a-split), and 14 s on a saturated machine. Answers that all differ gain nothing, and took 14.8 s.

**Test.** `slowlines.TestAnOwnerThatReturnsToAnOverloadFillsItsLegWithFinishedPages` is expected to fail.
