# full-follower-forgets-the-floor

State: fixed. Rank 1. Harm: wrong answer.

A follower that had missed a change because its disk was full served its old files after a restart.

**Found by.** An independent test of [floors](../floors.md), by a model.

**Cause.** The floor was raised only for a follower that was silent. One that kept asking knew itself behind, but could not store that.

**Fix.** The first holder also raises it for a follower that has lacked a list for 15 s.

**Cost.** One more claim in the mesh each time that a follower falls so far behind.

**Test.** `holders.TestAFollowerThatCannotStoreItsEditionIsToldByTheMesh`, and the finder's script, which passed once with its trigger and once without.
