# in-step-said-too-early

State: fixed. Rank 1. Harm: wrong answer.

`holder list` and `status` could call a follower "in step" before it had the last change. A member who then switched the first holder off left readers with the old file.

**Found by.** `e2e.TestAReturningFollowerCatchesUpBeforeItAnswers`, which once got an old file on a busy machine, and the random test of copies.

**How it showed.** That run left no trace, so its cause is inferred. The test waits for "in step", kills the first holder and reads. Three faults could each give its result: this one, [a follower that gave no tag](returning-follower-misses-damaged-peer.md), and [looks that missed a holder](retired-holder-makes-follower-stale.md).

**Cause.** The first holder reused its folder's tag for twenty times as long as finding it took, which is seconds on a busy machine. And a follower's last report could match a folder whose change it had copied since, if that change was then undone.

**Fix.** A status looks through the folder afresh, and wants the follower to have the present number as well as the tag.

**Elsewhere.** A status does not wait for a folder that takes over a second to look through. It then goes by the last list that was made, which a follower asks for every 3 to 6 s. The manual says so.

**Cost.** Each status looks through each folder that has a follower.

**Test.** `holders.TestInStepIsNeverSaidOfAFollowerThatLacksAChange` and `holders.TestInStepIsNeverSaidOfAFollowerThatMayHaveAChangeWhichWasUndone` each fail without their half of the fix. The end-to-end test passed five times of five beside other work.
