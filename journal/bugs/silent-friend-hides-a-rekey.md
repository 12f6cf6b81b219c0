# silent-friend-hides-a-rekey

State: fixed. Rank 1. Harm: wrong answer.

A router that returned sent requests to a replaced or seized holder, if the only friend who knew of the newer claim paused for over 6 s. A replaced holder that returned could answer in the same way.

**Found by.** The project's own audit, and a review of its known limits by a model. Five real routers stood in a line, and the reader in the middle was off during a rekey. The friend that knew was paused for 15 s after the reader's start, and 31 requests reached the old holder.

**Cause.** A router waited only 6 s for a friend whose tunnel was down. Release 0.5 waited 20 s if over a third of the mesh was missing, but one router behind that friend is enough to make a rekey.

**Fix.** A router listens for every friend for 20 s, whatever else it can reach, and also on an empty disk. That leaves 10 of the 30 s in which routes must work again. Listening from before an absence of under 20 s counts, so a short outage beside a friend who has long been off still costs 6 s.
A friend that comes late, and waits for a friend of its own, gets only what is left of the 20 s, and at least 6. The two waits otherwise added up to 39 s (`directory.TestAFriendThatComesLateDoesNotAddItsOwnWaitToOurs`).

Readers then needed up to 16 s more to find a holder that was back, since they try every 8 s. Now a hello waits at its guard or herald for 10 s, so the next has always come, and a holder that is catching up keeps its hellos unread until it has.
It also no longer waits a further 2.5 s for a first hop that has been silent throughout. In virtual time, the last of ten waiting readers was served this long after the catch-up:

| | Public site | Unlisted site |
| --- | --- | --- |
| The longer wait alone | 7.9 s | 16.3 s |
| Hellos wait | 3.7 s | 3.8 s |
| **And no second wait for the first hop** | Under 2 s | Under 2 s |

On five shared cores, the slowest first byte in the plan `followers` took 9.9 s before, 25.6 s with the longer wait alone, and 21.0, 22.5 and 20.3 s once hellos waited. Each figure is one run.

**Elsewhere.** A longer silence is [long-silent-friend-hides-a-rekey](long-silent-friend-hides-a-rekey.md).

**Cost.** A router that starts or wakes while any of its friends is off neither reads nor serves for 20 s, in place of 6. The doors of an absent holder keep up to three times as many hellos, though no more are sent.

**Tried and failed.** Waiting for every friend without a limit ended the bug in simulation, but a router with one friend that was off then never caught up. The wait of 20 s alone (16ceafb6) was undone, since the slowest first byte in four runs of the plan `followers` took 18 to 30.04 s.

**Test.** `directory.TestASilentFriendIsWaitedFor` and `directory.TestAFriendThatIsOffIsWaitedForAnewOnlyAfterALongAbsence`. For the readers, `node.TestWaitingReadersAreServedAsSoonAsAHolderHasCaughtUp` and `owner.TestAHelloThatWaitedForACatchUpIsJudgedByWhatThatBrought`.
