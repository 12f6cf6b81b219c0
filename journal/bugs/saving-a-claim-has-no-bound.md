# saving-a-claim-has-no-bound

State: open. Rank 2. Harm: availability.

A claim or a rekey is saved only by way of the router's guards. If they or the routes behind them lose it, saving takes long or never ends, although friends are up.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** It took 18.8 s after a split of 9,000 routers, and 48.1 s in [a simulated split of 1,500](split-fails-pages.md). In virtual time, with three guards that open no flows, it had not ended after five minutes.

**Cause.** A record goes to a random door through a guard, so that friends cannot tell whose it is. A guard that answers probes is kept.

**Fix.** In part: after eight lost posts it [goes through every guard](capped-owner-never-saves-claim.md), and not only those behind one friend.

**Tried and failed.** Nothing more. Drawing a further guard after many lost posts is the next thing to try, with the leak studies.

**Test.** `node.TestAClaimIsSavedThoughNoGuardPassesItsPostsOn`, which is expected to fail.
