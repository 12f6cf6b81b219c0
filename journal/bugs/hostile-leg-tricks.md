# hostile-leg-tricks

State: fixed. Rank 3. Harm: exposure.

A hostile friend could keep itself from being avoided by forging traffic on your leg, or disturb your next leg.

**Found by.** [A reading of the code](../network-lesser-finds.md), by a model that had not written it.

**How it showed.** Ten forged branches excused a friend's silence for 11.5 s. A name that was held back cost the guest its next leg. A door took a reader's recorded call ten times in ten.

**Cause.** Every branch counted towards the backlog that excuses a friend, even a forged one. A door took a guest's first record whenever it came.

**Fix.** Each end numbers its branches, and the other takes only authentic ones, and no more than the highest number seen. So a repeated one passes only in place of one that was lost. A door refuses a name on a leg that it welcomed before that guest's last.

**Tried and failed.** Counting forged branches had been kept so that a hostile guard could not fill a queue with them and have an honest friend avoided. It gave no such protection, since a guard's reports were never counted.

**Elsewhere.** The test for repeats showed that [a guest answered its own probe](reflected-probe-passes.md). A friend that passes one control is [still not avoided](droppers-still-cost-pages.md).
The entry also told of a first hop that sees key lists go out, which is [part of another](revoked-reader-learns-of-changes.md).

**Cost.** None. The number takes the place of four of a branch's sixteen random bytes.

**Test.** `leg.TestForgedBranchesExcuseNoFriendsSilence`, `leg.TestADoorTakesARecordedCallOnlyOnce` and `leg.TestANameThatWasHeldBackDisplacesNoLaterLeg` fail without the fix.
