# second-outage-two-holders

State: fixed. Rank 2. Harm: availability.

At a site with two holders, a download that had outlasted one short outage was reset 9 s into the next, though its holder came back.

**Found by.** An independent check of a record of requests, by a model.

**How it showed.** A cut of 5 s and then one of 15 s broke every download at that holder, and none at a site with one holder.

**Cause.** The first outage used up the one request that the other holder may get. A stream with nobody left to ask was then given only 9 s.

**Fix.** Only an answer that is known to differ shortens the wait. A stand-in that is spent, fails or falls behind leaves the stream to wait for its own holder.

**Tried and failed.** Asking the other holder again under a new id was not built: a request may reach each run of a holder only once.

**Cost.** If its holder really dies after such a hiccup, the download waits for 226 s, as with one holder.

**Test.** `e2e.TestASecondOutageAtAProgramIsOutlastedOrSoonBreaks` demands the whole download after a second cut of 15 s. The finder's script passed once with its trigger and once without.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced this code. A request that no other holder may be asked now waits for 25 s, and no longer for 226 s.
