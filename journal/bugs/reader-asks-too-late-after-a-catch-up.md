# reader-asks-too-late-after-a-catch-up

State: fixed. Rank 3. Harm: availability.

If a site's router returned while one of its friends was off, a waiting reader could get its page up to 8 s after that router was ready, and so later than the promised 30 s.

**Found by.** The audit's plan `followers`, whose slowest first byte took 20 to 28 s.

**Cause.** The holder [listens for its friend for 20 s](silent-friend-hides-a-rekey.md). By then a reader asks only every 8 s, and counts on its hello waiting at a door. But every third goes to the fallback heralds, where an unlisted site is not, so for 6 s in 24 none waited.

**Fix.** A hello that no door has kept is followed after 2 s, if the one before was kept. A new stream whose holder is said to be away also asks every 3 s from its 21st second to its 30th.
The plan's scene was played 16 times in virtual time. Before, 56 of 352 requests took over 22 s. With the last calls alone 16 did, and with both changes 12. The slowest took 23.6, 23.3 and 23.7 s, between two routers that had both returned.

**Cost.** A stream that waits for an absent holder sends three hellos in 18 s, in place of 24, and up to two more before its 30th second.

**Tried and failed.** Nothing else was built. A shorter wait for the friend would bring back a wrong answer, so the slowest first byte stays above 20 s.

**Test.** `session.TestAHolderThatHasHadToCatchUpIsSoonFound`, and `node.TestWaitingReadersAreServedAsSoonAsAHolderHasCaughtUp`, in which four of the new cases took 5.9 to 6.9 s before, against its limit of 2.
