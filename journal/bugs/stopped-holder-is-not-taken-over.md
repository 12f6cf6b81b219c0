# stopped-holder-is-not-taken-over

State: fixed. Rank 3. Harm: availability.

When one of a site's two routers was stopped in good order, its downloads were reset. Had it been killed, the other would have finished them.

**Found by.** The audit's check **takeover**, in the plan `rough` with the seed 4410982.

**How it showed.** On real routers, SIGTERM broke 8 of 8 downloads of a folder with a follower, and SIGKILL broke none.

**Cause.** A holder that stops resets its streams, so that their readers need not wait for it. A reader could not tell that from its program's own reset, which is final.

**Fix.** If the block may have other holders, such a reset carries one more byte, and a reader that resumes is told Gone. The reader then acts as [after a quick restart](quick-restart-two-holders.md): only a request that is safe to repeat gets a stand-in, and only the same answer is joined.

**Tried and failed.** Closing every flow without a word, so that each reader asks and hears Gone, was not built. It would drop the last bytes before the reset of streams that cannot move.

**Elsewhere.** A holder of 0.3.1 still ends its downloads when it stops, and a reader of 0.3.1 ignores the byte and resets on Gone. That is by reading.

**Cost.** If no other holder is up, a request that is safe to repeat is reset up to three timeouts later. A reader whose holder stops learns that the block may have others.

**Test.** `e2e.TestAnotherHolderFinishesTheSameAnswer` fails without the fix, and `e2e.TestAnAnswerBreaksSoonIfItsOnlyHolderStops` guards the rest. The script for real routers passed once with SIGTERM and once with SIGKILL.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
