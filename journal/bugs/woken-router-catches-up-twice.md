# woken-router-catches-up-twice

State: fixed. Rank 3. Harm: availability.

A laptop that woke beside one friend who was off, and another who was catching up too, was dark until 45 s after its waking.

**Found by.** An independent check of recorded requests against the promises, by a model, on real routers. Release 0.7.0 did not have it.

**Cause.** A leap in a friend's time shows a router that its own clocks have stood still. A friend who is catching up tells the time only afterwards, so its word showed the same sleep again, once the router had already caught up.

**Fix.** For a minute after a router has noticed a pause, a leap [of that length](set-clock-excuses-the-next-pause.md) in each friend's next word is taken for that same pause.

**Tried and failed.** The first fix forgot the word of each friend whose tunnel had come up anew. It passed a test in which the sleeper's socket kept its datagrams. On real routers it changed nothing in two runs, since a sleeper never sees its tunnels go down. The test now drops those datagrams.

**Not built.** Forgetting every friend's word would leave a router whose tunnels had stayed up, as after an island, unable to notice its next pause.

**Cost.** A friend who has not told the time since cannot show a second pause within that minute.

**Test.** `node.TestARouterThatWakesCatchesUpOnlyOnce`, which fails without the fix.
