# stopped-original-ignores-hand-holder

State: open. Rank 3. Harm: availability.

If you have set a second router up by hand from a backup, and stop the first in good order, its downloads are reset although the second could finish them.

**Found by.** An independent test of holders under faults, by a model.

**How it showed.** After SIGTERM 1 of 8 downloads finished, and after SIGKILL all 8. With 0.3.1 none of 4 finished.

**Cause.** [A holder that stops sends its readers on](stopped-holder-is-not-taken-over.md) only if it knows that the block may have other holders. The first router knows nothing of one that was made from its backup.

**Tried and failed.** Nothing was built. One way is left to try: send readers on at every stop. At each site that has one holder, they would then hear of a stop up to three timeouts later.

**Test.** `session.TestAHolderThatTheFirstKnowsNothingOfFinishesItsAnswer`, which is expected to fail.
