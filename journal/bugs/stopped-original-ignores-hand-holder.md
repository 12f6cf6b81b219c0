# stopped-original-ignores-hand-holder

State: fixed. Rank 3. Harm: availability.

If you have set a second router up by hand from a backup, and stop the first in good order, its downloads are reset although the second could finish them.

**Found by.** An independent test of holders under faults, by a model.

**How it showed.** After SIGTERM 1 of 8 downloads finished, and after SIGKILL all 8. With 0.3.1 none of 4 finished.

**Cause.** [A holder that stops sends its readers on](stopped-holder-is-not-taken-over.md) only if it knows that the block may have other holders. The first router knows nothing of one that was made from its backup.

**Fix.** Every holder that stops says so, whether or not it knows of others. At a site with one holder, a request that is safe to repeat is therefore reset up to three timeouts later than before. In return a reader no longer learns from a stop whether the block has other holders.

**Test.** `e2e.TestAnotherHolderFinishesTheSameAnswer`, whose second holder comes from a backup, and `e2e.TestAnAnswerBreaksSoonIfItsOnlyHolderStops`.
