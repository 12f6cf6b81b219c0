# first-hop-restart-is-late

State: fixed. Rank 2. Harm: availability.

With `first_hop_friends`, one allowed friend dead and another slow, a page took over 30 s after a restart.

**Found by.** A review of the journal and the history, by a model, which found it in [a check of 0.7](../check-of-0.7.md) but on no list of bugs. That check had it in 7 of 60 meshes.

**Cause.** Two waits followed each other. The router first [waited 20 s for the dead friend](waking-waits-20s.md). Only then did it begin to raise its other friends' handicap, until the slow one was a next hop to a guard, which took 15 s more.

**Fix.** That search needs only routes, so it begins once the router has those, during the first wait. It draws no door until the router has caught up.
In twelve meshes in virtual time, with the slow friend on 500 kbit/s, a page took 36 to 37 s before, and 24 to 27 s now.

**Cost.** If the usual friend comes up between 2.5 and 20 s after a start, the handicap has been raised in vain, and stays for ten minutes. It does the same when that friend is away for a moment later on.

**Elsewhere.** The other searches of `doorset` wait too, but each of them draws doors or judges friends, which a router must not do before it has caught up.

**Tried and failed.** The commits have no other attempt.

**Test.** `node.TestAnOwnerThatRestartsAsItsUsualFirstHopDiesAnswersInTime`, which fails without the fix.
