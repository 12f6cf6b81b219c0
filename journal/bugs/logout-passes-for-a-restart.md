# logout-passes-for-a-restart

State: fixed. Rank 3. Harm: availability.

After its member's last logout, a router that had run all along refused to print a reader's link while no friend was up.

**Found by.** An independent test, by a model.

**Cause.** logind empties a user's part of `/dev/shm`, which has the hash by which a state is known to be no snapshot.

**Fix.** A running router that has caught up makes that memo again within a second.

**Cost.** One more look at that folder each second.

**Test.** `e2e.TestALogoutDoesNotPassForAStartOfTheMachine`.
