# parked-stand-in-resets-download

State: fixed. Rank 2. Harm: availability.

After one short outage at a site with two holders, the next reset a download although its holder came back. No release had this bug.

**Found by.** An independent test of an attempt at [second-outage-is-not-taken-over](second-outage-is-not-taken-over.md), by a model.

**How it showed.** With a send timeout at the other holder's program, a second cut of 18 s reset the download in 4 runs of 4.

**Cause.** A stalled stand-in's answer ended early, and so counted as different.

**Fix.** That of [parked-stand-in-truncates-download](parked-stand-in-truncates-download.md).

**Test.** `e2e.TestASecondOutageAtAProgramIsOutlastedOrSoonBreaks`. The finder's script passed with and without its trigger.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
