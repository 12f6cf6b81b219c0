# connection-never-moves-back

State: fixed. Rank 2. Harm: availability.

A connection that had once moved to the other holder was never taken over again, so its later downloads hung when that holder died.

**Found by.** An independent test of the fixes for takeovers, by a model.

**How it showed.** After a pause of the first holder and then the death of the second, 11 of 11 later downloads hung.

**Cause.** Every stand-in of a connection had the same id, and a holder serves each id once.

**Fix.** Once a request has had a stand-in, the next one's id has a last byte that is one higher. A holder's mark in a ticket ignores that byte, so the reader still knows its own holder and gives it nothing twice.

**Cost.** A holder of 0.3.1 is not known under the new id, so it may get such a later `GET` twice. If a holder of 0.3.1 crashes and comes back upgraded, it does not know its old tickets, and their readers wait until they give up.

**Test.** `e2e.TestLaterAndPipelinedRequestsAreTakenOverToo` fails without the fix. The finder's script passed once with its trigger. It was not run without.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
