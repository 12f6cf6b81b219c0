# retirement-resets-a-new-request

State: fixed. Rank 2. Harm: availability.

Retiring a second router reset requests that had begun within the last round trip.

**Found by.** Reading. One run of the audit's plan `followers` had a 502 that fits.

**Cause.** A stream goes on under a newer claim only if its holder has heard the reader since the hello. Otherwise, once its request had been read, it ended in a reset, which a reader takes as final.

**Fix.** It ends in Gone, as at a holder that stops, so the reader asks again for what is safe to repeat. No program gets a request twice.

**Cost.** None.

**Tried and failed.** Nothing else.

**Test.** `session.TestARequestThatANewerClaimOvertakesMayBeAskedAgain`.
