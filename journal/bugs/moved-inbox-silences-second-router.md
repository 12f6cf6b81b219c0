# moved-inbox-silences-second-router

State: fixed. Rank 2. Harm: availability.

If an inbox moved while its second router was off, that took no deliveries until it had met the first router again.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** An inbox's grant is for one folder, so a move gave the same notice as a closing.

**Fix.** Followers listen for a grant of their own, which lasts while the site has any inbox. A state of an earlier release derives it, so an old disk comes to the same one.

**Cost.** Closing an inbox gives one more notice. A follower that has not met its first holder since the upgrade still listens for the folder's notice.

**Tried and failed.** Nothing.

**Test.** `e2e.TestASecondRouterTakesDeliveriesForAnInboxThatMovedWhileItWasOff`, and the test of a closing beside it.
