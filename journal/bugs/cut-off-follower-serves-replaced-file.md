# cut-off-follower-serves-replaced-file

State: fixed. Rank 1. Harm: wrong answer.

A follower that was cut off while it copied a file, and returned when the first holder was away, served the earlier version for good, though it had the list that replaced it.

**Found by.** The audit, in its plan `upgrade-followers`.

**How it showed.** Six readings of a large file were 44 to 68 s old. The record shows that the follower got that version 0.7 s before it was replaced, and was cut off 22 s later with the next still on its way. Its first holder ran for 20 s more.

**Cause.** A file that a follower lacks ages only up to the first holder's last answer, so that a site stays up when that dies just after an edit. The follower kept that stopped clock when it was itself the one that was away. Its list had come a few seconds after the edit, so the age stayed just under 20 s.

**Fix.** A follower that loses the mesh forgets when it last heard the first holder, as it already did at a restart. What it lacks then ages by the clock.

**Elsewhere.** It needs no first holder of 0.3.1. One of this release raises no floor for a change whose list the follower has had, and the test below uses one. A follower that stays in the mesh cannot tell a dead first holder from a hidden one, which is [still open](follower-alone-serves-old-files.md).

**Cost.** A follower that serves alone, lacks a last-minute edit, and then loses the mesh for a moment refuses that file from then on.

**Test.** `holders.TestAFollowerThatWasCutOffServesNoFileThatItKnowsToBeReplaced` failed 3 runs of 3 before the fix. [The audit's runs](../audit-habits.md#all-eight-plans-at-once).
