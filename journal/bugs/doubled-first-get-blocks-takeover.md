# doubled-first-get-blocks-takeover

State: fixed. Rank 3. Harm: availability.

If a connection's first `GET` had reached both holders, a later request on it was not taken over when its holder died.

**Found by.** An independent test of the fixes to connections, by a model.

**How it showed.** After a hiccup of a holder, 13 of 13 such connections had no answer to their next request 40 s after its death.

**Cause.** The later request's stand-in used the stream's id, which the other holder had already served.

**Fix.** Such a stand-in fails before it has sent a byte. It then gets one more try under the next id.

**Tried and failed.** A new id for every later request was ruled out by reading: a slow holder of 0.3.1 would not be recognised under it, and would get the request twice.

**Cost.** A few more hellos.

**Test.** `e2e.TestLaterAndPipelinedRequestsAreTakenOverToo` fails without the fix. The finder's script passed with and without its trigger.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
