# revoked-reader-served-while-catching-up

State: fixed. Rank 1. Harm: exposure.

A holder that was catching up after a pause answered open connections, even those of a reader whose revocation it had already received.

**Found by.** An independent test of claims, by a model.

**How it showed.** In 5 of 8 meshes a revoked reader got pages for up to 8 s after the revocation was confirmed.

**Cause.** Notices were looked at only once the router had caught up, and only new hellos were held back meanwhile.

**Fix.** A notice counts as soon as it arrives. When a catch-up begins, the router closes its visitors' flows, and their streams resume by a hello that is judged afterwards.

**Tried and failed.** Nothing.

**Elsewhere.** Unpublished folders are covered alike, and so is a catch-up that follows sleep or a step of the clock.

**Cost.** After a pause of over 2 s, downloads rest until the router has caught up. That takes 6 s if a friend is off.

**Test.** `daemon.TestOpenConnectionsRestWhileTheRouterCatchesUp`, which fails if the flows stay, and `daemon.TestANoticeCountsBeforeTheRouterHasCaughtUp`. The finder's script of eight meshes passed in two runs, and in one with its trigger left out.
