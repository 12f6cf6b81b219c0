# reader-is-refused-before-the-signpost

State: fixed. Rank 3. Harm: availability.

If a second router fell silent about 9 s after an edit that it had not copied, readers of that file got 503 from the first router after 20 s.

**Found by.** The check **served** in the audit's plan `followers`.

**Cause.** Arbiters had added 3 s to each signpost, and a follower that leaves with a signpost needs a second one. The wait for publishing was still the 20 s from before both. The first signpost also published nothing once a second was owed.

**Fix.** A signpost publishes the changes that it stands for, whether or not later ones need another. A reader waits for up to 28 s. [The journal](../uncopied-edits.md) has the times.

**Test.** `holders.TestAReaderOutwaitsAFollowerThatLeavesAsAnEditBecomesFirm`.
