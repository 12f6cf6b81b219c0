# away-page-stops-trying

State: fixed. Rank 3. Harm: availability.

A page that waited for an absent site turned into an error, and stopped trying, if the reader's own router was cut off meanwhile.

**Found by.** An independent test of clients, by a model, in one run.

**Cause.** The gate added the reload only to the answer that says "away".

**Fix.** A page that has begun to wait also reloads after wick's own 504, every 15 s. A first request still does not.

**Cost.** A waiting page asks again every 15 s while its own router is cut off.

**Tried and failed.** The commits have no other attempt.

**Test.** `browser.TestAWaitingPageKeepsTryingWhileTheReadersRouterIsCutOff`.
