# woken-router-catches-up-twice

State: fixed. Rank 3. Harm: availability.

A laptop that woke beside one friend who was off, and another who was catching up too, was dark until 45 s after its waking.

**Found by.** An independent check of recorded requests against the promises, by a model, on real routers. Release 0.7.0 did not have it.

**Cause.** A leap in a friend's time shows a router that its own clocks have stood still. A friend who is catching up tells the time only afterwards, so its word showed the same sleep again, once the router had already caught up.

**Fix.** At the end of a catch-up, a router forgets the last word of each friend who has not told the time since its tunnel came up. It already did so for friends who are down.

**Not built.** Forgetting every friend's word would leave a router whose tunnels had stayed up, as after an island, unable to notice its next pause.

**Cost.** That friend cannot show a further pause that comes before its first word.

**Test.** `node.TestARouterThatWakesCatchesUpOnlyOnce`, which fails without the fix.
