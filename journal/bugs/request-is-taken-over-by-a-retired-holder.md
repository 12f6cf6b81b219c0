# request-is-taken-over-by-a-retired-holder

State: fixed. Rank 2. Harm: availability.

While a second router was being retired, a request for a file could wait for over 30 s and then get a 502, although the first router was serving.

**Found by.** The audit's plan `followers`, in a whole run of the checks on 0.7.0, with two readings of 2,075 that ended after 40 and 43 s. It had been seen before, and never traced.

**How it was traced.** Twelve runs in virtual time, with requests waiting at the retired holder, did not show it. A build that logs each step of a takeover showed it once in five runs of the plan.
The request had lost its first stream, and was repeated just before the claim changed. That second stream lasted for 29 s, and ended with its holder missing. The request failed in that moment.

**Cause.** A stream whose claim is replaced waits for 30 s, since its holder may yet be given the newer claim. The first stream of a request seeks another holder meanwhile, but a second one only waited.
By its end the request's 25 s for finding a holder had passed, so it was not tried again.

**Fix.** A request that a folder has not begun to answer waits for a missing second holder for only 3 s. The time for finding one begins anew after any holder that took the request and went missing.

**Cost.** A folder may be asked once more for a file.

**Test.** `fetch.TestARequestOutlastsTheLossOfTheHolderThatTookItOver`.
