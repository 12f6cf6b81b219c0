# returning-first-holder-misses-its-readers

State: open. Rank 3. Harm: availability.

If a site's first router starts while its second router and one of its friends are off, readers who were already waiting can be answered a little later than the promised 30 s.

**Found by.** A model that sought the cause of [the same bug at second routers](returning-follower-misses-its-readers.md) elsewhere. In virtual time, ten readers were answered after 26 to 32 s, and in 3 runs of 4 some had nothing within 30 s.

**Cause.** The router waits 20 s for its silent friend, and then 6 s for its followers. It sends visitors on in those 6 s, and their next hellos come up to 6 s later.

**Not built.** It could keep them waiting, as a follower now does. But its followers are usually serving, and take a second or two to find it, so each of its starts would hold up some readers for that long.
It should keep only visitors who have already waited for seconds. A hello says how long it has, but the router decides on it without that.

**Test.** `e2e.TestAllWhoWaitForAReturningFirstHolderAreAnsweredAtOnce`, which is expected to fail.
