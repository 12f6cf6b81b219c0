# returning-friends-darken-a-site

State: fixed. Rank 3. Harm: availability.

When sleeping routers were switched on, those that had stayed on answered nobody for 20 s. No release had this bug.

**Found by.** An independent test of [catching up again](../catching-up-again.md), by a model, in 2 runs of 2.

**Cause.** The catch-up after an island skipped the router's own absent friends, but waited for a friend that was waiting for its own.

**Fix.** It waits for a friend whose records it has only until that has fetched nothing for 1.25 s.

**Cost.** Routers that stayed on still pause for about that long. One that is two hops from a slow line may finish before the news has come.

**Test.** `directory.TestARouterThatRejoinsDoesNotWaitForAFriendsAbsentFriend`.
