# quick-restart-two-holders

State: fixed. Rank 2. Harm: availability.

When one of two holders crashed and was started again at once, its downloads were reset. Had it stayed down, the other would have finished them.

**Found by.** An independent check of a record of requests, by a model.

**How it showed.** 6 of 13 and 13 of 13 downloads broke.

**Cause.** The restarted holder answered Gone, which ended the stream unless a stand-in had been answered already.

**Fix.** Gone starts a stand-in. The stream is reset once that has met only its own holder at four picks, has found nobody in three timeouts, or brings another answer.

**Elsewhere.** A holder that is stopped in good order still reset its connections, which was [mended later](stopped-holder-is-not-taken-over.md). A block's only holder answers with a new outcome, Reset, on which readers of 0.3.1 reset too.

**Cost.** After the crash of a site's only holder, a safe request is reset up to four round trips later.

**Test.** `e2e.TestAnotherHolderFinishesTheSameAnswer` fails without the fix. The finder's script passed once with its trigger and once without.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
