# pages-move-a-slow-entry-or-guard

State: open. Rank 2. Harm: exposure.

On a line of 256 kbit/s or less, a site's pictures can make its reader change its entry, and a reader's requests can make an owner change its guard. Each change gives observers another chance.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** It happens in 3 of 24 cases in which 32 pictures fill such a line, as it did before.

**Cause.** A probe waits behind the pages, and a sound leg is condemned. Traces of the three show three ways. A probe waited 4.8 s, which is more than 64 round trips of its link. Two pings overtook a page probe that had paused for 4.5 s. And other routers' legs that cross the narrow link were condemned, and their faults came back to the owner.

**Tried and failed.** Letting no leg behind another friend count for 1,000 round trips, and a page probe pause for 10 s, left 1 case of 24: the third way. It was not kept, since it would leave a friend that swallows everything in place for half a minute. [Earlier tries](../mechanism-tests.md#what-the-search-found) left 2 or 3.

**What to try.** Give probes a turn ahead of pages on every link, in a way that a dropper cannot tell from a request. Or let a router mark a flow as queued, and bound how long that excuses it.

**Test.** `node.TestPicturesMoveNoEntryOrGuardWhateverTheDraws` plays the 24 cases until one fails, which is expected to fail.
