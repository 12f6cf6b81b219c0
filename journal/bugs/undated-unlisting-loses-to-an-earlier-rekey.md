# undated-unlisting-loses-to-an-earlier-rekey

State: fixed. Rank 1. Harm: exposure.

In a split, `wick claim --unlisted` on a router that was starting reported success, and then lost to an earlier rekey, so the site was public again.

**Found by.** An independent test of the fixes, by a model, on real routers. It showed in the one run that finished.

**Cause.** [The fix for a site that has moved](unlisting-before-catch-up-takes-a-site-back.md) gave such a claim the lowest place, and the command did not say so. No release had that.

**Fix.** The command waits up to 25 s for the router to catch up, and then dates its claim by the clock. Without news it still shuts the site, but exits with 3, or with 4 once the claim is saved, and then says to run it again.

**Cost.** With no friend up, the command takes 25 s longer, and changes nothing if it is interrupted meanwhile.

**Tried and failed.** Asking for the claims as a rekey does failed the table of commands that take something back: when the only friend failed meanwhile, nothing was signed.

**Test.** `e2e.TestAnUnlistingWithoutNewsSaysThatItCouldLose`.
