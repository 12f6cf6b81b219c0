# returning-first-holder-misses-its-readers

State: fixed. Rank 3. Harm: availability.

If a site's first router started while its second router and one of its friends were off, readers who were already waiting could be answered a little later than the promised 30 s.

**Found by.** A model that sought the cause of [the same bug at second routers](returning-follower-misses-its-readers.md) elsewhere. In virtual time, ten readers were answered after 26 to 32 s, and in 3 runs of 4 some had nothing within 30 s.

**Cause.** The router waits 20 s for its silent friend, and then 6 s for its followers. It sends visitors on in those 6 s, and their next hellos come up to 6 s later.

**Fix.** It keeps them waiting unread, by the same code as a follower, until the 6 s are over or a follower has come.

**Not built.** To keep only visitors who have already waited for seconds would need a hello's age where the router decides without it.

**Cost.** A reader who reaches a first router just after its start waits until a follower has found that, which is mostly a second or two and at most 6 s. It was sent on at once.

**Test.** `e2e.TestAllWhoWaitForAReturningFirstHolderAreAnsweredAtOnce`.
