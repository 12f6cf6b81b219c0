# confirm-takes-another-newcomer

State: fixed. Rank 3. Harm: exposure.

While a newcomer waited for `wick friend confirm`, somebody else with the invitation could take their place, and be confirmed by the first one's check words. No release had this.

**Found by.** An independent test of this release's fixes, by a model, on real routers.

**Cause.** Once the router had caught up, the invitation went to whichever key came next.

**Fix.** Only the key that waits can use it.

**Cost.** None.

**Test.** `e2e.TestNobodyTakesThePlaceOfANewcomerWhoWaits`.
