# started-follower-does-not-wait

State: fixed. Rank 3. Harm: availability.

When both routers of a site restarted just after an edit, the second refused that file at once, although the first was seconds from being back.

**Found by.** The audit's plan `upgrade-followers` with seed 9, in which 2 of 2,168 readings got 503 within 3 s of the first holder's start. It needs an edit that is not yet copied when both stop, so most runs pass.

**Cause.** A follower that lacks a file waits 25 s for a first holder that it has just lost. It counted those from the last word that it had heard, and after a restart it has heard none. The wait for a scan already counted from the start.

**Fix.** They also count from the follower's own start or return. A first holder that stays away for longer still leaves [a refusal](restarted-follower-refuses-an-edit.md).

**Test.** `holders.TestAFollowerThatHasJustStartedWaitsForAFileThatItLacks`.
