# first-hop-friend-never-used

State: fixed. Rank 1. Harm: availability.

With `first_hop_friends`, a site stayed down for as long as one allowed friend was away, although another was up and had a route to everything.

**Found by.** An independent test of routing, by a model.

**How it showed.** No page came in 120 s, while `status` promised a new way within 30 s.

**Cause.** A leg starts only at a feasible next hop. The allowed friend was feasible for no door that was free to be a guard.

**Fix.** The router counts its other friends' routes as longer, step by step, until the allowed one is feasible. A guard may also take an entry's door. [Making way for an allowed friend](../allowed-friends.md) has the options.

**Cost.** While the handicap lasts the router's routes are longer, and its friends can see that its metrics have risen. The first page came after 5.0 and 5.9 s in two runs, against 1.2 s without the trigger.

**Test.** `node.TestASiteGoesOnByAnAllowedFriendWhoIsTheWayToNoDoor` and `node.TestInATriangleEitherFriendAloneCarriesASite` fail on 0.3.1. `route.TestHandicapsFormNoLoopAndLoseNoRoute` passed with 1,000 seeds. The finder's script passed with and without its trigger, in two runs of each.
