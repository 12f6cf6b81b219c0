# reader-asks-too-late-after-a-catch-up

State: fixed. Rank 3. Harm: availability.

If a site's router returned while one of its friends was off, a waiting reader could get its page up to 8 s after that router was ready, and so later than the promised 30 s.

**Found by.** The audit's plan `followers`, whose slowest first byte took 20 to 28 s.

**Cause.** The holder [listens for its friend for 20 s](silent-friend-hides-a-rekey.md). By then a reader asks only every 8 s, and the hello that waits at a door does not always reach a holder that has restarted.

**Fix.** A new stream whose holder is said to be away asks every 3 s from its 21st second to its 30th.
The plan's scene was played 16 times in virtual time. Before, 56 of 352 requests took over 22 s, and the next hello would have left at about 31 s. Now 16 do. The slowest took 23.6 s, and now 23.3 s.

**Cost.** Two more hellos for each stream that waits so long for an absent holder.

**Tried and failed.** Nothing else was built. A shorter wait for the friend would bring back a wrong answer, so the slowest first byte stays above 20 s.

**Test.** `session.TestAHolderThatHasHadToCatchUpIsSoonFound`.
