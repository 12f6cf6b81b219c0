# saving-a-claim-has-no-bound

State: fixed. Rank 2. Harm: availability.

A claim or a rekey is saved only by way of the router's guards. If all of them drop records and pass everything else, it is never saved. In a mesh that is repairing a split, saving can take a minute.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** It took 18.8 s after a split of 9,000 routers, and 48.1 s in [a simulated split of 1,500](split-fails-pages.md). In virtual time, with three guards that open no flows, it had not ended after five minutes.

**Cause.** A record goes to a random door through a guard, so that friends cannot tell whose it is. A guard that answered probes was kept.

**Fix.** A record travels sealed, as a [control](../controls.md). After four lost posts the router tests its guard with controls that hold that record, so a guard that passes the test has posted it. A guard that brings none back gives way, if need be to a new one. Guards that have given way get no more posts while another is sound. Started at 30 different moments, the case of the three guards ends within 30 s for 29, and in 45 s for one. While those guards still had their turns, 11 took over 80 s.
After eight lost posts a record [goes through every guard](capped-owner-never-saves-claim.md). The splits were not played again.

**Tried and failed.** Drawing further guards for lost posts alone was rejected. Whoever can keep a record from coming back, as by flooding doors, could then make its owner try one guard after another.

**Test.** `node.TestAClaimIsSavedThoughNoGuardPassesAnythingOn` fails without the fix, and `node.TestLostPostsMoveNoGuardThatPassesItsControls` guards against that leak. `node.TestAClaimIsSavedThoughEveryGuardDropsPostsAndNothingElse` allows two minutes.
