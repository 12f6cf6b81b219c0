# doctor-passes-behind-capped-friend

State: fixed. Rank 2. Harm: wrong answer.

A member whose only friend had reached its monthly cap was cut off, while `status` and `doctor` said that all was well.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** No page could be read or served, the site was called reachable, and `doctor` exited 0.

**Cause.** A friend past its cap passes on claims but no routes. The member's router then used its own door for everything, and took the mesh for a small one.

**Fix.** With under 30 doors every router opens one, so a friend that has been up for 10 s and offers no route carries nothing. `status` and `doctor` name it. If all friends that are up are like that, the finding is severe, no block is reachable, and `routes` is 0.

**Tried and failed.** Having the friend say so in the tunnel would change the wire, and friends of 0.3.1 would stay silent.

**Elsewhere.** A member with other friends in the same small part gets a warning. One who is two steps from the capped router sees only a small mesh, as after any split.

**Cost.** None. The member is still cut off, which is what the cap is for.

**Test.** `node.TestAFriendPastItsCapIsSeenToOfferNoRoute`, and `doctor.TestEachFaultGivesOneFinding`, which fails without the finding. The finder's script failed before the fix, and then passed in two runs, and in one with its trigger left out.
