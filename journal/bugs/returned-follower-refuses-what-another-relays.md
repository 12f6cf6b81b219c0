# returned-follower-refuses-what-another-relays

State: fixed. Rank 3. Harm: availability.

A second router that had just returned refused a small file after its first router failed, while the other second router served the version before with bytes from the first of them.

**Found by.** The check **served** of the audit's plan `followers`, twice with seed 9, on routers that waited six or seven times as long as they ran.

**Cause.** A follower whose return the first holder has yet to acknowledge shows no earlier version by itself. It asks the other what that would show, and the other named only its own copy, which was older.

**Fix.** The other names what a reader would get from it, which may be a version that it would relay.

**Wrong turn.** At first it also did so when it had the edition's own bytes, so a reader went back. `holders.TestFollowersAloneAgreeWhileOneStillCopies` showed that before it was committed to the main line.

**Test.** `holders.TestAReturnedFollowerShowsWhatAnotherStillDoes`.
