# retirement-resets-a-new-request

State: open. Rank 3. Harm: availability.

Retiring a second router resets requests that began within the last round trip.

**Found by.** Reading. One run of the audit's plan `followers` had a 502 that fits, which the audit allows at a new claim.

**Cause.** A stream goes on under a newer claim only if its holder has heard the reader since the hello. Otherwise, once its request has been read, it ends in a reset, which a reader takes as final.

**Tried and failed.** Saying Gone in place of that reset passes the test below. It was found too late to be played in the simulations, whose readers act on Gone.

**Test.** `session.TestARequestThatANewerClaimOvertakesMayBeAskedAgain` is expected to fail.
