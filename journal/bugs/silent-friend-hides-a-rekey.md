# silent-friend-hides-a-rekey

State: fixed. Rank 1. Harm: wrong answer.

A router that returned sent requests to a replaced or seized holder, if the only friend who knew of the newer claim paused for over 6 s. A replaced holder that returned could answer in the same way.

**Found by.** The project's own audit, and a review of its known limits by a model. Five real routers stood in a line, and the reader in the middle was off during a rekey. The friend that knew was paused for 15 s after the reader's start, and 31 requests reached the old holder.

**Cause.** A router waited only 6 s for a friend whose tunnel was down. Release 0.5 waited 20 s if over a third of the mesh was missing, but one router behind that friend is enough to make a rekey.

**Fix.** A router listens for every friend for 20 s, whatever else it can reach, and also on an empty disk. That leaves 10 of the 30 s in which routes must work again. Listening from before an absence of under 20 s counts, so a short outage beside a friend who has long been off still costs 6 s.

**Elsewhere.** A longer silence is [long-silent-friend-hides-a-rekey](long-silent-friend-hides-a-rekey.md).

**Cost.** A router that starts or wakes while any of its friends is off neither reads nor serves for 20 s, in place of 6.

**Tried and failed.** Waiting for every friend without a limit ended the bug in simulation, but a router with one friend that was off then never caught up.

**Test.** `directory.TestASilentFriendIsWaitedFor` and `directory.TestAFriendThatIsOffIsWaitedForAnewOnlyAfterALongAbsence`.
